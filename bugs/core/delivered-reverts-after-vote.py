#!/usr/bin/env python3
"""A transfer reaches quill, and `transfer show` says delivered. A vote then ends quill before the block of the arrival.
The status must never change (FU12). --control loses no disk, so closings end the ledger."""
import shutil, signal, time
from smallnet import CONTROL, judge, need, say, within

LOSERS = ["v1", "v2", "v3"]


def scenario(net):
    lineage = lambda: net.run("""query lineage '{"id": 1}' --ledger provider""").get("answer", {})
    lab = lambda line: net.must("fault " + line, program="harbor-lab")
    net.up("--consumers 1 --set block_interval=500ms --set trust_period=30s --set maturity_period=4s")
    net.must("consumer launch usd --app payments --from alice --issuer alice --wait 2m", timeout=150)
    net.must("asset mint --ledger usd --from alice --to bob --amount 1000")
    net.must("asset allow --ledger usd --from alice --to-ledger quill")
    time.sleep(4)
    lab("relay-stop --ledger quill")
    time.sleep(1)
    sent = net.must("transfer send --ledger usd --to-ledger quill --from bob --to carol --amount 700")["id"]
    show = lambda: net.run(f"transfer show {sent} --ledger usd", timeout=20).get("status")
    time.sleep(3)
    net.signal(LOSERS, signal.SIGSTOP)
    for name in LOSERS:
        shutil.copytree(f"{net.home_of(name)}/data/1-quill", f"{net.folder}/{name}")
    net.signal(LOSERS, signal.SIGCONT)
    # The provider stalls, which only widens the window between the arrival and the provider's hearing of it.
    for name in ("v2", "v3"):
        net.must(f"validator hold {name} --ledger provider")
    lab("relay-start --ledger quill")
    seen = [within(20, lambda: show() == "delivered" and "delivered") or show()]
    say("first:", seen)
    lab("relay-stop --ledger quill")
    net.must("validator hold v0 --ledger provider")
    if not CONTROL:
        net.must("validator hold v0 --ledger 1")
    net.kill(*LOSERS)
    for name in LOSERS:
        if not CONTROL:
            shutil.rmtree(f"{net.home_of(name)}/data/1-quill")
            shutil.rmtree(f"{net.home_of(name)}/signed/1")
            shutil.copytree(f"{net.folder}/{name}", f"{net.home_of(name)}/data/1-quill")
        net.start(name)
    for name in ("v0", "v2", "v3"):
        need("a release", 20, lambda: "error" not in net.run(f"validator release {name} --ledger provider"))
    for name in LOSERS:
        need("a vote to retire", 30, lambda: "error" not in net.run(f"consumer retire quill --from {name}"))
    need("quill is retired", 90, lambda: lineage().get("state") == "retired")
    for name in [] if CONTROL else LOSERS:
        net.must(f"consumer end 1 --force --height {net.call(name, 1, 'GetStatus')['height']} --from {name}")
    say("the end is", need("an end", 30, lambda: lineage().get("end")))
    net.must("validator release v0")
    time.sleep(8)
    seen.append(need("a status", 60, show))
    say("after the end:", seen, "carol has", net.run("balance carol --ledger 1 --asset usd"))
    if seen[0] == "delivered" and seen[1] != "delivered":
        return f"transfer show said {seen[0]}, and then {seen[1]}"


judge(scenario)
