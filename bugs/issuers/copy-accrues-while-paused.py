#!/usr/bin/env python3
"""No loan earns interest in a pause, also on a copy of a ledger that was once paused. The control never pauses the original."""
from mixedlib import *

LOAN = 10 ** 12


def test(net):
    net.up("--consumers", 1, "--set", "block_interval=300ms")
    do = lambda line: net.must(*line.split())
    do(f"consumer launch usd --app lending --interest-rate 100% --issuer alice --from alice --fund alice=1000 --fund bob={4 * LOAN}")
    do('tx call deposit {"amount":%d} borrow {"amount":%d} --ledger usd --from bob' % (3 * LOAN, LOAN))
    if not CONTROL:
        do("asset pause --ledger usd --from alice")
        time.sleep(15)
        do("asset unpause --ledger usd --from alice")
    do('tx call deposit {"amount":1} --ledger usd --from bob')
    say(do("consumer export usd --out " + net.path("usd.state")))
    say(do("consumer launch eur --app lending --copy --issuer alice --from alice --state " + net.path("usd.state")))
    do("asset pause --ledger eur --from alice")
    debt = lambda: int(re.search(r'"debt": ?(\d+)', do("loan show bob --ledger eur --json"))[1])
    first = debt()
    time.sleep(8)
    if grown := debt() - first:
        return "the debt grew by %d during a pause" % grown


main(test)
