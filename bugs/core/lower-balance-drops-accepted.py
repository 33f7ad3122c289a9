#!/usr/bin/env python3
"""On a ledger with a fee, one account pays through two nodes. Every payment that a node has accepted must be saved (AP30, CO62): there is no fault,
and the account can always pay the fees. --control gives the account enough for all its payments."""
import time
import wire
from devnet import CONTROL, main, need, say


def play(net):
    net.up("--consumers 1")
    net.vote("consumer upgrade quill --fee 1")
    time.sleep(6)
    apis = net.apis()
    a, b = (int(apis[v, "quill"].rsplit(":", 1)[1]) for v in ("v0", "v1"))
    network = wire.call(a, "GetHeader", {})["block"]["header"]["network"]
    alice = wire.Key(wire.unhex(open(f"{net.home}/keys/alice.key").read().strip()))
    def pay(key, to, amount, after=None):
        return wire.sign(network, 1, key.address, [key], [("pay", {"to": to, "amount": amount})], int(time.time() * 1000) + 15_000, amount, after)
    submit = lambda port, txs, wait=0: wire.call(port, "Submit", {"transactions_hex": [raw for _, raw in txs], "wait_ms": wait}, 12)
    keys = [wire.Key(wire.sha(b"shop %d" % i)) for i in range(900)]
    submit(a, [pay(alice, key.address, 5000 if CONTROL else 1000) for key in keys], 10000)
    time.sleep(2)
    accepted = {}
    for key in keys:
        first, rest = [pay(key, alice.address, 500)], [pay(key, alice.address, 400), pay(key, alice.address, 300)]
        for port, txs in ((a, first), (b, rest)):
            answer = submit(port, txs)
            if "error" in answer or answer.get("refusals"):
                pass
            else:
                accepted.update({id: (key, port) for id, _ in txs})
            time.sleep(0.02 * (port == a))
    say(f"an acceptance looks like {answer}")
    time.sleep(19)
    statuses = {id: wire.call(port, "GetTransaction", {"id": id}).get("status") for id, (_, port) in accepted.items()}
    lost = [id for id, status in statuses.items() if status not in ("succeeded", "failed")]
    for id in lost[:3]:
        say(f"{id} is {statuses[id]}; its sender holds {net.run(f'balance {accepted[id][0].address} --ledger quill')['balance']}, and the fee is 1")
    return bool(lost), f"{len(lost)} of {len(accepted)} accepted payments were never saved"


main(play)
