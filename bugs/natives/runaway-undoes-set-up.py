#!/usr/bin/env python3
"""A native handler has set itself up (1.5 s, once), and alice's calls succeed. bob then sends one transaction that takes too long, and is refused.
alice's calls must still be taken. --control: bob sends nothing. --validators N: the default is 1."""
import sys
sys.dont_write_bytecode = True
from lazyapp import *


def judge():
    count = sys.argv[sys.argv.index("--validators") + 1] if "--validators" in sys.argv else 1
    with tempfile.TemporaryDirectory() as folder:
        build(folder, 1500)
        with devnet(f"--validators {count} --consumers 0 --accounts 0") as net:
            net.run("consumer launch lazy --app lazy --from alice --fund alice=1000 --fund bob=1000")
            use = lambda: net.attempt("tx call use 1 --ledger lazy --from alice")
            need("five calls in a row succeed", lambda: all(use().returncode == 0 for _ in range(5)), 90)
            if not CONTROL:
                say("bob: " + net.attempt("tx call work 1000000000 --ledger lazy --from bob").stderr[:200])
            began, failed = time.monotonic(), []
            while time.monotonic() < began + (15 if CONTROL else 70):
                done = use()
                say(f"alice: exit {done.returncode} {done.stderr[:230]}")
                if done.returncode:
                    failed.append(time.monotonic() - began)
                time.sleep(2)
            if failed:
                return f"{len(failed)} honest calls were refused as runaways, the last {failed[-1]:.0f} s after bob's"


main(judge)
