"""mix.py [name=value ...] [--control]: honest senders of several kinds beside a flood, on a module's ledger. Every transaction is sent once.
Judges CO62/CO63: each that a node accepted must be in a block. --control leaves the flood out."""
import collections, os, sys, tempfile, threading, time, random
import devnet, stresslib, wire, modlib
from stresslib import *
O = dict(rel="nnnn", kbit=500, shared=0, flooders=100, fsize=0, fbatch=60, flife=60, secs=50, until=25, life=60, big=16000, gap="0s", restart=0, kinds="small,large,urgent,chain", every=2, fbacklog=0)
for a in sys.argv[1:]:
    if "=" in a:
        k, v = a.split("="); O[k] = type(O[k])(v)
globals().update(O)
NEW, OLD = BIN, os.environ.get("HARBOR_040_BIN")
if "o" in rel: devnet.BIN = OLD
wire.operation_bytes = lambda kind, body: wire.sized(kind) + wire.sized(body)
keys = [wire.Key(os.urandom(32)) for _ in range(flooders + 60)]
L = "heavy"

class H(Hosts):
    def run(self, line, *a, **k):
        if line == "devnet down":
            open(self.home + "/m.wasm", "wb").write(modlib.module({"name": L, "version": 1, "operations": [modlib.operation("work")]}, {}))
            super().run(f"consumer launch {L} --module m.wasm --from alice --wait 1m --fee 1 " + (f"--block-gap {gap} " if gap != "0s" else "") + " ".join(f"--fund {k.address}=1000000" for k in keys))
            need("its nodes", lambda: self.refresh() or len(self.nodes) == 2 * len(rel), 30)
        return super().run(line, *a, **k)
    def start(self, v, before=()):
        stresslib.BIN = OLD if rel[self.names.index(v)] == "o" else NEW
        if kbit and not shared: self.set_uplink(v, kbit)
        super().start(v); stresslib.BIN = devnet.BIN

def test(control):
  with H(f"--validators {len(rel)} --consumers 0 --accounts 10") as net:
    if shared:
        sh("nft flush chain ip uplinks out; tc qdisc del dev lo root"); net.share_link(shared, shared * 25)
    need("signing", net.all_sign, 60); time.sleep(6); say("up", sys.argv[1:])
    nodes = [net.api(v, L) for v in net.names]
    entries = nodes[:-1] if restart else nodes
    header = call(nodes[0], "GetHeader", timeout=10)["block"]["header"]
    accepted, refused, t0 = {}, collections.Counter(), time.time()
    def sign(key, size, life, after=None):
        return wire.sign(header["network"], header["ledger_id"], key.address, [key], [("work", os.urandom(size))], int((time.time() + life) * 1000), random.getrandbits(31) | 1 << 31, after)
    def submit(who, node, txs, backlog=False):
        if backlog:
            import base64
            answer = next(wire.stream(int(node.rpartition(":")[2]), "Watch", {"transactions": [base64.b64encode(bytes.fromhex(t[1])).decode() for t in txs], "backlog": True}, 10), {"error": "none"})
        else:
            answer = call(node, "Submit", {"transactions_hex": [t[1] for t in txs]}, timeout=20)
        if "error" in answer: refused[who, answer["error"][:60]] += 1
        accepted.update(dict.fromkeys(answer.get("accepted", []), (who, time.time(), nodes.index(node))))
        refused.update((who, r["code"]) for r in answer.get("refusals", []))
        return answer.get("accepted")
    def flood(node):
        time.sleep(4)
        while time.time() < t0 + secs:
            submit("flood", node, [sign(random.choice(keys[60:]), fsize, flife) for _ in range(fbatch)], fbacklog); time.sleep(.2)
    def honest(kind, mine):
        if kind == "onset":  # One large transaction at each node, from a sender of its own, amid the flood's first requests.
            time.sleep(4.1)
            return [submit("large", node, [sign(key, big, life)]) for key, node in zip(mine, entries)]
        while kind == "steady" and time.time() < t0 + until:  # 20 fresh ones a second, about half of what blocks carry.
            for key, node in zip(mine, entries): submit(kind, node, [sign(key, 300, life) for _ in range(5)])
            time.sleep(1)
        for i in range(999):
            if time.time() > t0 + until: return
            key, node = mine[i % len(mine)], entries[i % len(entries)]
            txs = {"small": lambda: [sign(key, 0, life)], "large": lambda: [sign(key, big, life)], "urgent": lambda: [sign(key, 0, 15)],
                   "medium": lambda: [sign(key, 2000, life)], "backlog": lambda: [sign(key, big, life)], "chain": lambda: [sign(key, 0, life)]}[kind]()
            while kind == "chain" and len(txs) < 8: txs.append(sign(key, 300, life, txs[-1][0]))
            for _ in range(10):
                if submit(kind, node, txs, kind == "backlog"): break
                time.sleep(.1)
            time.sleep(every)
    threads = [threading.Thread(target=flood, args=(n,)) for n in entries if not control]
    threads += [threading.Thread(target=honest, args=(k, keys[10 * i:10 * i + 10])) for i, k in enumerate(kinds.split(","))]
    for t in threads: t.start()
    if restart:
        time.sleep(restart); net.stop(net.names[-1]); net.start(net.names[-1])
    for t in threads: t.join()
    last = max(map(wire.expiry_of, accepted)) / 1000
    wait(lambda: all(s.get("node", {}).get("pool_txs") == 0 for s in net.statuses(L).values()), last + 3 - time.time(), 1); time.sleep(2)
    saved, sizes, failed = {}, [], 0
    for number in range(int(header["height"]), net.height("v0", L) + 1):
        b = call(nodes[0], "GetBlock", {"height": number}, 10); h = b["block"]["header"]
        while len(b["results"]) < h["tx_count"]: b["results"] += call(nodes[0], "GetBlock", {"height": number, "from_index": len(b["results"])}, 10)["results"]
        at = int(h["time_ms"]) / 1000
        saved.update((r["id"], at) for r in b["results"]); failed += sum(bool(r["failure"]) for r in b["results"])
        n = sum(accepted.get(r["id"], "?")[0] in ("large", "backlog") for r in b["results"])
        sizes.append(f"{at - t0:.0f}s:{h['tx_count']}" + "L" * n)
    say(*sizes[:130]); say(net.summary(L), "failed", failed, net.panics(), dict(refused))
    lost = collections.Counter()
    for kind in sorted({a[0] for a in accepted.values()}):
        mine = {t: a for t, a in accepted.items() if a[0] == kind}
        waits = sorted(saved[t] - a[1] for t, a in mine.items() if t in saved) or [0]
        gone = [(round(a[1] - t0), f"v{a[2]}") for t, a in mine.items() if t not in saved]
        say(f"{kind}: accepted {len(mine)} lost {len(gone)} median wait {waits[len(waits) // 2]:.1f} longest {waits[-1]:.1f}", gone[:10])
        if gone: lost[kind] = len(gone)
    return bool(lost), f"accepted and never saved: {dict(lost)}"
if __name__ == "__main__": main(test)
