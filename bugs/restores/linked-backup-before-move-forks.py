#!/usr/bin/env python3
"""Two of four homes get a hard-linked backup, are moved to another folder, and are later restored from that backup.
--control  The backup is a plain `cp -a`."""
from founded import *


def copy(source, target):
    whole = "--whole" in sys.argv and not CONTROL
    subprocess.run(["cp", "-al" if whole else "-a", source, target], check=True)
    if not CONTROL and not whole:
        shutil.rmtree(target + "/signed")
        subprocess.run(["cp", "-al", source + "/signed", target + "/signed"], check=True)


def scenario(net):
    north, south, east, west = net.found(block_interval="500ms")
    net.launch("quill", flags="--fund treasury=1000000000" + " --block-gap 50ms" * ("--quick" in sys.argv))
    net.user.do("keys new alice")
    file = net.fresh_file(net.user)
    time.sleep(2)
    for host in (west, south, east):
        host.stop()
    for host in (south, east):
        copy(host.home, host.home + "-backup")
        # An ordinary move, as the manual says.
        os.rename(host.home, host.home + "-old")
        subprocess.run(["cp", "-a", host.home + "-old", host.home], check=True)
        shutil.rmtree(host.home + "-old")
        host.do("validator moved")
        host.start()
    for host in (south, east):
        host.ready()
    time.sleep(3)
    receipt = net.user.do("pay --ledger quill --from treasury --to alice --amount 777")
    say(f"alice was paid 777 in block {receipt['height']}, {receipt['certificate']['block'][:12]}")
    for host in (north, south, east):
        host.stop()
    for host in (south, east):
        shutil.rmtree(host.home)
        os.rename(host.home + "-backup", host.home)
    for host in (south, east, west):
        host.start()
    if not within(30, lambda: west.height("quill") > receipt["height"] + 3):
        say(south.table())
        return False, "quill waits for the validator that has the newest blocks"
    reader = Host(net, "reader")
    reader.do("network join " + file)
    answer = need("a balance", 40, lambda: (a := reader.ask(f"balance {receipt['events'][-1]['to']} --ledger quill")) and "balance" in a and a)
    return answer["balance"] != 777, f"alice's verified balance at block {answer['height']} is {answer['balance']}, and block {receipt['height']} had paid her 777"


main(scenario)
