#!/usr/bin/env python3
"""Release 0.4.0's `loan show` ($HARBOR_040_BIN) gives a wrong debt on a ledger of version 6 that has had a pause. --control leaves out the pause."""
import sys
sys.dont_write_bytecode = True
from accounts_lib import *


def judge():
    with devnet("--consumers 0 --validators 1") as net:
        B = " --ledger bank"
        net.run("consumer launch bank --app lending --from carol --issuer alice --interest-rate 100% --fund alice=9 --fund bob=4000000000")
        net.run("loan deposit --from bob --amount 2000000000" + B)
        net.run("loan borrow --from bob --amount 999999700" + B)
        CONTROL or net.run("asset pause --from alice" + B)
        time.sleep(12)
        CONTROL or net.run("asset unpause --from alice" + B)
        while True:
            old, new = net.run("loan show bob" + B, program=os.environ["HARBOR_040_BIN"] + "/harbor"), net.run("loan show bob" + B)
            if old["height"] == new["height"]:
                return old["debt"] != new["debt"] and f"at block {new['height']} 0.4.0 says {old['debt']}, the debt is {new['debt']}, and the limit {new['limit']}"


main(judge)
