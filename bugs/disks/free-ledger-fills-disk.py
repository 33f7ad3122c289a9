#!/usr/bin/env python3
"""A ledger without a fee is flooded with valid payments. The provider's node on the same disk must go on.

In the control there is no flood. It needs root, and takes about two minutes.
"""
import os
import time

from disklib import CONTROL, LAB, main, say, shell, status, within

FREE_BYTES = 12 << 20


def play(net):
    net.lay_out("--consumers 1 --accounts 1000 --set block_interval=500ms")
    disk = f"{net.home_of(3)}/data"
    net.small_disk(disk, 1 << 30)
    for v in net.validators:
        net.start(v)
    net.await_blocks()
    room = os.statvfs(disk)
    shell(f"mount -o remount,size={(room.f_blocks - room.f_bfree) * room.f_frsize + FREE_BYTES} {disk}")

    if CONTROL:
        time.sleep(40)
    else:
        net.attempt("load --ledger quill --rate 4000 --duration 40s", LAB)
    room = os.statvfs(disk)
    say(f"v3 has {room.f_bavail * room.f_frsize >> 10} KiB free")
    # The provider's files have some room set aside, which this uses up. It fits in what was free.
    net.attempt("load --ledger provider --rate 1500 --duration 16s", LAB)
    goal = status(net.api(0, slot=0))[0] + 20
    if not within(40, lambda: status(net.api(3, slot=0))[0] >= goal):
        return True, "v3's node of the provider has stopped"
    return False, "v3's node of the provider goes on"


main(play)
