#!/usr/bin/env python3
"""After a takeover, `events` with no start leaves out the predecessor's deposit. --control: no takeover."""
from clientlib import CONTROL, devnet, lines, main, need


def judge():
    with devnet("--consumers 1 --accounts 0 --set trust_period=20s --set maturity_period=5s") as net:
        net.run("keys new dave")
        net.run("pay --ledger quill --from alice --to dave --amount 7")
        if not CONTROL:
            net.all_vote("consumer retire quill")
            need("quill ends", lambda: net.run("""query ending '{"name":"quill"}' --ledger provider""")["answer"].get("end"), 120)
            net.run("consumer export quill --out quill.state")
            net.run("consumer launch quill --app payments --from bob --state quill.state --wait 0")
            net.all_vote("consumer approve 2 --takes-over 1")
            need("the successor runs", lambda: net.attempt("pay --ledger 2 --from alice --to bob --amount 1").returncode == 0, 60)
        done = net.attempt("events --ledger quill --account dave")
        if done.returncode == 0 and not [event for event in lines(done.stdout) if "deposit" in event]:
            return "the command succeeded without dave's deposit"


main(judge)
