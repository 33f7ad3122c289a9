#!/usr/bin/env python3
"""Bob holds usd on quill. Quill retires, and usd's issuer then freezes bob. Long after, a successor launches. Bob must not be able to spend there.
--halt (not run to its end) tries a halt. --control sends bob's payment five seconds later."""
import sys, time
import wire
from devnet import CONTROL, call, main, need, say, within

HALT = "--halt" in sys.argv


def play(net):
    net.up("--consumers 1", block_interval="500ms", trust_period="8s", maturity_period="4s")
    net.run("consumer launch usd --app payments --from alice --issuer alice --wait 2m", limit=150)
    net.run("asset mint --ledger usd --from alice --to bob --amount 1000")
    net.run("asset allow --ledger usd --from alice --to-ledger quill")
    need("bob has usd on quill", 40, lambda: net.run("transfer send --ledger usd --to-ledger quill --from bob --to bob --amount 700 --wait"))
    base = int(net.apis()["v0", "provider"].rsplit(":", 1)[1])
    network = wire.call(base, "GetHeader", {})["block"]["header"]["network"]
    bob = wire.Key(wire.unhex(open(f"{net.home}/keys/bob.key").read().strip()))
    carol = net.run("keys show carol")["address"]
    if HALT:
        net.fault("relay-stop --ledger quill")
        time.sleep(11)
    else:
        net.retire("quill")
        need("an end", 30, lambda: net.ending(1)["end"])
    net.run("asset freeze --ledger usd --from alice --account bob")
    need("the provider has the freeze", 20, lambda: bob.address in str(net.run("asset frozen --ledger provider --asset usd")))
    time.sleep(5)
    say(("the issuer sees", net.attempt("asset show --ledger usd")))
    ledger = slot = 1 if HALT else 3
    if HALT:
        jobs = [net.start("fault relay-start --ledger quill", "harbor-lab")]
    else:
        net.run("consumer export quill --out q.state")
        net.run("consumer launch quill2 --state q.state --app payments --from alice --wait 0")
        jobs = [net.start(f"consumer approve quill2 --takes-over quill --from v{v}") for v in range(3)]
    if CONTROL:
        need("it runs", 60, lambda: wire.call(base + slot, "GetStatus", {}).get("state") == "running")
        time.sleep(5)
    id, raw = wire.sign(network, ledger, bob.address, [bob], [("harbor-pay", {"to": carol, "asset": 2, "amount": 700})], int(time.time() * 1000) + 90_000, 1)
    receipt = within(80, lambda: wire.call(base + slot, "Submit", {"transactions_hex": [raw], "wait_ms": 200}).get("receipts"), 0.05)[0]
    result = receipt["results"][0]["result"]
    say(("receipt", wire.call(base + slot, "GetTransaction", {"id": id}).get("status"), result, net.attempt(f"tx show {id} --ledger {ledger}")))
    need("the freeze arrives", 20, lambda: bob.address in str(net.run(f"asset frozen --ledger {ledger} --asset usd")))
    if not result["failure"]:
        return True, "bob, frozen before the ledger " + ("resumed" if HALT else "was launched") + ", paid carol all his 700 usd there"
    return False, f"the payment failed with {result['failure']}"


main(play)
