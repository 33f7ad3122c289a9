#!/usr/bin/env python3
"""The only validator with a published API loses its copies of a builder's module, as after a restore without modules/.
Its three peers have the module, so it must sign on that ledger again. --control: they publish their APIs."""
from founded import *


def scenario(net):
    def prepare(host):
        if host.name != "north" and not CONTROL:
            shutil.rmtree(host.home)
            os.remove(os.path.join(net.root, host.name + ".json"))
            host.init("--private-api")

    north = net.found(prepare=prepare)[0]
    net.user.do(f"app build -o auction.wasm {os.environ['HARBOR_SRC']}/examples/auction")
    net.user.do("consumer launch bazaar --module auction.wasm --from treasury --fund treasury=1000 --wait 0")
    for host in net.validators:
        host.attempt(f"consumer approve bazaar --from {host.name}")
    for host in net.validators:
        need(f"{host.name} signs on bazaar", 120, lambda: host.report("bazaar").get("signing"))
    north.stop()
    shutil.rmtree(north.path("modules"))
    north.start()
    need("north signs on the provider", 60, lambda: north.report("provider").get("signing"))
    if within(90, lambda: north.report("bazaar").get("signing")):
        return False, "north signs on bazaar again"
    say(north.table())
    return True, "north has not signed on bazaar for 90 s, though its peers have the module"


main(scenario)
