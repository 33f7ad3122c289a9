#!/usr/bin/env python3
"""Five small finds of the commands. --control leaves out each trigger."""
import json, sys
sys.dont_write_bytecode = True
from clientlib import CONTROL, devnet, main, say


def judge():
    with devnet() as net:
        wrong = []

        def check(name, is_wrong, seen):
            say(f"{name}: {seen}")
            wrong.extend([name] * bool(is_wrong))

        def held(who, ledger="quill"):
            return net.run(f"balance {who} --ledger {ledger}")["balance"]

        for name in "dave", "erin", "fred", "ann2":
            net.run(f"keys new {name}")
        with open(net.path("receipt.json") if CONTROL else "/dev/full", "w") as out:
            done = net.attempt("pay --ledger quill --from alice --to dave --amount 7", stdout=out)
        check("paid-but-fails", done.returncode and held("dave") and "transaction" not in done.stderr, (done.returncode, done.stderr, held("dave")))

        net.write("t.csv", "account;amount\n" + ("erin;50000\nfred;1000000\n" if CONTROL else "erin;5,0000\nfred;1000,000\n"))
        done = net.attempt("pay --ledger quill --from alice --batch t.csv")
        check("grouping-read-as-decimals", not done.returncode and (held("erin"), held("fred")) != (50000, 1000000), (done.returncode, held("erin"), held("fred")))

        net.run("account create tr --key v0 --key bob --key carol --threshold 3 --ledger quill --from alice")
        for who in "tr", "v0", "ann2":
            net.run(f"pay --ledger quill --from alice --to {who} --amount 100")
        proposal = "pay --ledger quill --from tr --sign-with bob --to dave --amount 5"
        net.write("p.json", json.dumps(net.run(proposal + " --sign-only" + " --propose" * (not CONTROL))))
        shown = json.dumps(net.run("tx inspect p.json")["operations"][0]["arguments"])
        check("inspect-hides-proposed-payment", net.address("dave") not in shown, shown)

        net.run(proposal + " --propose")
        if not CONTROL:
            net.run("account change --remove v0 --add ann2 --ledger quill --from v0")
        tries = [net.attempt(f"account approve 1 --ledger quill --from tr --sign-with {key}") for key in ("v0", "ann2")]
        check("rekeyed-officer-cannot-approve", all(t.returncode for t in tries), [t.stderr[:70] for t in tries])

        net.run("consumer launch usd --app payments --from alice --issuer alice --fee 10 --fund alice=100 --fund bob=100000")
        if not CONTROL:
            net.run("asset pause --ledger usd --from alice")
        done = net.attempt("pay --ledger usd --from bob --batch " + net.write("u.csv", "carol,1\n" * 2000))
        check("paused-batch-burns-fees", not held("carol", "usd") and held("bob", "usd") < 99000, f"carol got {held('carol', 'usd')}, bob spent {100000 - held('bob', 'usd')}")
        return ", ".join(wrong)


main(judge)
