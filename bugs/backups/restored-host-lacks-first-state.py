#!/usr/bin/env python3
"""The one validator of four that publishes an API is restored from the recommended backup. The other three run on.

--control  A second validator publishes its API too.
"""
from hosts import *


def scenario(net):
    public, init = ("north", "south") if CONTROL else ("north",), Host.init
    Host.init = lambda host, flags="": init(host, "" if host.name in public else "--private-api")
    north, south, *_ = net.found(block_interval="500ms")
    north.stop()
    for name in os.listdir(north.home):
        if name not in ("validator.toml", "keys", "signing"):
            subprocess.run(["rm", "-rf", north.path(name)], check=True)
    north.do("network join " + net.fresh_file(south))
    north.start()
    if north.show("validator status --wait 90s").returncode:
        return True, f"north cannot start after the restore, while the others are at block {south.height('provider')}; no client can reach the network"
    return False, "north signs again"


main(scenario)
