#!/usr/bin/env python3
"""A session key signs the body of a payment that the quorum has signed. It fails under the same id, and the quorum's copy can never run. --control leaves that out."""
import sys
sys.dont_write_bytecode = True
from accounts_lib import *


def judge():
    with devnet("--consumers 1 --validators 1") as net:
        Q, phone = " --ledger quill", imported(net, "phone")
        both = "--from t --sign-with alice --sign-with bob" + Q
        net.run("account create t --key alice --key bob --threshold 2 --from alice" + Q)
        net.run("pay --from alice --to t --amount 1000" + Q)
        net.run(f"account grant --key phone --allow pay --spend 10 --for 1h {both}")
        signed = net.run(f"pay --to carol --amount 500 --sign-only {both}")
        raw = bytes.fromhex(next(v for v in signed.values() if isinstance(v, str) and len(v) > 150))
        body = raw[:-2 - int.from_bytes(raw[-2:], "big")]
        seals = listed([phone.seal(hashlib.sha256(b"harbor/tx\0" + net.network() + body).digest())]) + listed([])
        if not CONTROL:
            call(net.apis("quill")[0], "Submit", {"transactions_hex": [(body + seals + len(seals).to_bytes(2, "big")).hex()], "wait_ms": 9000})
        done = net.attempt("tx send " + net.save("signed.json", signed))
        return done.returncode and f"the quorum's payment: {done.stderr[:120]}"


main(judge)
