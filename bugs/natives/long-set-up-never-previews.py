#!/usr/bin/env python3
"""A native handler's one-time set-up takes 5 s, and the manual allows a minute. Once its transactions succeed, so must their previews. --control: 1.5 s."""
import sys
sys.dont_write_bytecode = True
from lazyapp import *


def judge():
    with tempfile.TemporaryDirectory() as folder:
        build(folder, 1500 if CONTROL else 5000)
        with devnet("--validators 1 --consumers 0 --accounts 0") as net:
            net.run("consumer launch lazy --app lazy --from alice --fund alice=1000")
            call = lambda flags="": net.attempt("tx call use 1 --ledger lazy --from alice " + flags)
            need("three calls in a row succeed", lambda: all(call().returncode == 0 for _ in range(3)), 90)
            tries = [call("--dry-run") for _ in range(5)]
            say([t.returncode for t in tries])
            if all(t.returncode for t in tries):
                return "the calls succeed, but all 5 previews fail: " + tries[-1].stderr


main(judge)
