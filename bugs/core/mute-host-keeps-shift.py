#!/usr/bin/env python3
"""v0's first host hears its peers and reaches its signer, but what it sends to peers is lost (bare TCP acknowledgements pass). Its standby is healthy,
so v0 must go on attending (SM1, SM11), and not be punished. --control cuts the host both ways."""
import time, tomllib
import wire
from smallnet import CONTROL, INSIDE, TABLE, judge, need, nft, say


def scenario(net):
    def signers_port():
        with open(f"{net.home_of('v0')}/validator.toml", "rb") as file:
            return tomllib.load(file)["signer"].rsplit(":", 1)[1]
    node = lambda host: net.call(host, 1, "GetStatus").get("node", {})
    net.up("--consumers 1 --standby-hosts --set downtime_window=30", lambda: net.mark_links(["v0"], [signers_port()]))
    need("the first host is on shift", 60, lambda: node("v0").get("signing"))
    if CONTROL:
        net.cut()
    else:
        nft(f"add rule {TABLE} marks ct mark {INSIDE} meta skgid {INSIDE} ip length > 80 mark set 99")
        nft(f"add rule {TABLE} cut mark 99 drop")
    trail = ""
    for _ in range(50):
        time.sleep(1)
        trail += "S" if node("v0-standby").get("signing") else "f" if node("v0").get("signing") else "-"
    status = net.must("validator show v0")["status"]
    say(f"who signs, each second (f first host, S standby): {trail}; v0 is {status}")
    if "S" not in trail[:6] or status != "active":
        return f"the standby first signed after {trail.find('S') + 1 or 'over 50'} s, and v0 is {status}"


judge(scenario)
