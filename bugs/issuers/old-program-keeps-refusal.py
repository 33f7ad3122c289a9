#!/usr/bin/env python3
"""A destination's native program is still 0.4.0's, so it stays on version 5. `asset show` must stop warning once a refused freeze has got through. The control upgrades it too."""
from mixedlib import *
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "upgrade-recorder"))
import wire


def test(net):
    hosts = Founded(net, [OLD] * 4, "" if CONTROL else '[programs]\nitems = "%s"\n' % OLD, "--set", "block_interval=300ms")
    do = lambda line, **how: net.must(*line.split(), **how)
    net.write("full.csv", "".join("%s,1\n" % wire.address_text(wire.sha(b"%d" % n)[:20]) for n in range(9000)).encode())
    for name, flags in (("usd", "--app payments --issuer alice"), ("full", "--app items --state-limit 1 --fund-file full.csv")):
        do(f"consumer launch {name} {flags} --from alice --fund alice=1000000 --wait 0")
        for v in range(4):
            net.run("consumer", "approve", name, "--from", "v%d" % v, home=net.path("v%d" % v))
    await_rules([1, 2], 5)
    roll(hosts, range(4), [0, 1, 2])
    await_rules([0, 1])
    net.program = HARBOR
    say(do("status"))
    do("asset allow --to-ledger full --ledger usd --from alice")
    do("asset freeze --account bob --ledger usd --from alice")
    warns = lambda: "not got through" in do("asset show --ledger usd")
    if not until(warns, 30):
        raise SetupFailed("the freeze was not refused")
    for v in range(3):
        do(f"consumer upgrade full --state-limit 8 --from v{v}", home=net.path("v%d" % v))
    if not until(lambda: "No account" not in do("asset frozen --ledger full --asset usd"), 60):
        return "the freeze never arrived"
    if not until(lambda: not warns(), 40):
        return "40 s after the freeze arrived: " + do("asset show --ledger usd").splitlines()[-1]


main(test)
