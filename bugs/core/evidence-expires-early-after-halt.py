#!/usr/bin/env python3
"""Quill's relays are down for long, and v3 then double-signs there. Quill's nodes restart, so only the witness's file has the evidence.
The witness submits it well within unbonding_period (XC73). --control has a short outage."""
import time
from devnet import CONTROL, main, need, say, within

UNBONDING = 60


def play(net):
    net.up("--consumers 1", block_interval="500ms", trust_period="8s", maturity_period="5s", unbonding_period=f"{UNBONDING}s")
    balance = lambda: net.run("balance v3 --ledger provider")["balance"]
    net.fault("relay-stop --ledger quill")
    time.sleep(1)
    net.run("stake undelegate --from v3 --validator v3 --amount 900000")
    before = balance()
    time.sleep(10 if CONTROL else UNBONDING)
    net.fault("double-sign --validator v3 --ledger quill --out evidence.json")
    offence = time.time()
    for v in range(4):
        net.fault(f"kill --validator v{v} --ledger quill")
    for v in range(4):
        net.fault(f"restart --validator v{v} --ledger quill")
    net.fault("relay-start --ledger quill")
    time.sleep(18)
    answer, refusal = net.attempt("evidence submit evidence.json")
    age = time.time() - offence
    status = within(10, lambda: net.run("validator show v3")["status"] == "banned" and "banned") or "not banned"
    say(refusal or str(answer)[:200])
    return status != "banned" and age < UNBONDING, f"evidence came {age:.0f} s after the offence, of an unbonding_period of {UNBONDING} s; v3 is {status}, and has been paid {balance() - before}"


main(play)
