#!/usr/bin/env python3
"""One bit flips in the page that holds a recent transaction's id. The node must fetch only that page (ST57). --control flips one in the page of a balance."""
import glob, time, wire
from disklib import *


def play(net):
    net.lay_out("--consumers 1 --accounts 3300000 --set block_interval=100ms --set downtime_window=100000")
    for v in net.validators:
        net.start(v)
    net.await_blocks()
    pay = lambda: net.run("pay --ledger quill --from alice --to bob --amount 1")["id"]
    net.run("load --ledger quill --rate 200 --duration 3s", LAB)
    id = pay()
    net.run("load --ledger quill --rate 200 --duration 3s", LAB)
    mark = wire.address_bytes(net.run("keys show bob")["address"])[6:] if CONTROL else bytes.fromhex(id)
    pages = lambda: glob.glob(net.data(1) + "/paged-1.pages-*")
    need("a checkpoint has the id", 90, lambda: any(bytes.fromhex(id) in open(f, "rb").read() for f in pages()), 2)
    time.sleep(2)
    net.stop(1)
    for path in pages():
        with open(path, "r+b") as file:
            if (at := file.read().rfind(mark)) >= 0:
                file.seek(at)
                file.write(bytes([mark[0] ^ 1]))
    net.start(1)
    time.sleep(5)
    pay()
    time.sleep(20)
    need("v1 catches up", 60, lambda: status(net.api(1))[2])
    say("\n".join(l[:300] for l in net.log(1).splitlines() if "damaged" in l or "mend" in l))
    need("the damage is noticed", 1, lambda: "damaged" in net.log(1))
    rebuilt = "will be rebuilt" in net.log(1)
    return rebuilt, "one damaged page made the node rebuild its whole state" if rebuilt else "the page was mended"


main(play)
