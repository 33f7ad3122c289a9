#!/usr/bin/env python3
"""All hosts share one clock. v1 restarts, and a second later is cut off for 3 s. Afterwards blocks must bear the time of that clock (CO73).
It tries four times, since v1 must lead while its reading is wrong. --control makes the fault six seconds later."""
import os, time
from smallnet import CONTROL, judge, need, nft, say

CUT = float(os.environ.get("CUT", 3))


def scenario(net):
    net.up("--consumers 1")
    return next(filter(None, (attempt(net) for _ in range(4))), None)


def attempt(net):
    names = ["v1"]
    head = lambda: net.call("v0", 0, "GetHeader").get("block", {}).get("header")
    net.kill(*names)
    net.groups = {name: 61001 for name in names}
    peers = lambda some: ", ".join(str(net.api[name] - 32) for name in some)
    nft(f"""table ip t {{
        chain marks {{ type filter hook output priority 0
            ct state new meta skgid 61001 tcp dport {{ {peers(net.api)} }} ct mark set 7
            ct state new tcp dport {{ {peers(names)} }} ct mark set 7
        }}
        chain cut {{ type filter hook input priority 0; }}
    }}""")
    for name in names:
        net.start(name)
    while not all("error" not in net.call(name, 0, "GetStatus") for name in names):
        time.sleep(0.02)
    time.sleep(7.2 if CONTROL else 1.2)
    nft("add rule ip t cut ct mark 7 drop")
    time.sleep(CUT)
    nft("delete table ip t")
    mended, seen = time.time(), {}
    while time.time() < mended + 16:
        if (h := head()) and h["height"] not in seen:
            seen[h["height"]] = (round(time.time() - mended, 1), h["leader"], int(h["time_ms"]) - int(time.time() * 1000))
        time.sleep(0.02)
    blocks = list(seen.values())
    say("(seconds after the mend, leader, ms by which the stamp is in the future):", blocks)
    ahead, gap = max(b[2] for b in blocks), max(b[0] - a[0] for a, b in zip(blocks, blocks[1:]))
    skipped = [b[0] for height, b in seen.items() if b[0] > 3 and int(net.call("v0", 0, "GetHeader", height=height)["block"]["certificate"]["round"])]
    if ahead > 500 or skipped:
        return f"rounds were skipped at {skipped} s after the mend; with one clock, a final block was stamped {ahead} ms ahead of it, and the longest wait for a block after the mend was {gap:.1f} s"


judge(scenario)
