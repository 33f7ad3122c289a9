#!/usr/bin/env python3
"""Two of four stopped homes on a relatime disk are moved file by file, and their originals are later started again.
The copy is read through a read-only bind mount, as with `docker run -v home:/from:ro`. It needs a mount namespace of its own.
--flag     The copy is `tar --atime-preserve=system`, which opens files with O_NOATIME. This no longer forks.
--overwrite  The copy is a plain `cp -a`. A backup from the same moment is later put over the original by `cp -r`. This no longer forks.
--restic   The copy is a backup and a restore by $RESTIC, with its defaults.
--control  The copy is a plain `cp -a`."""
from founded import *


def copy(source, target):
    run = lambda line: subprocess.run(line, shell=True, check=True)
    if "--overwrite" in sys.argv:
        run(f"cp -a {source} {target}; cp -a {source} {source}-backup")
    elif CONTROL:
        run(f"cp -a {source} {target}")
    elif "--restic" in sys.argv:
        restic = f"RESTIC_PASSWORD=x {os.environ.get('RESTIC', 'restic')} -q --no-cache -r {source}-repo"
        run(f"{restic} init >/dev/null && cd {source} && {restic} backup . && mkdir -m 700 {target} && {restic} restore latest --target {target}")
    elif "--flag" in sys.argv:
        run(f"mkdir -m 700 {target}; tar --atime-preserve=system -C {source} -cf - . | tar -C {target} -xf -")
    else:
        run(f"mkdir {source}-ro; unshare --mount sh -c 'mount --bind -o ro {source} {source}-ro && cp -a {source}-ro {target}'")


def scenario(net):
    north, south, east, west = net.found(block_interval="500ms")
    net.launch("quill")
    net.user.do("keys new alice")
    file = net.fresh_file(net.user)
    time.sleep(2)
    for host in (west, south, east):
        host.stop()
    for host in (south, east):
        host.original = host.home
        copy(host.home, host.home + "-new")
        host.home += "-new"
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
        host.home = host.original
        if "--overwrite" in sys.argv and not CONTROL:
            subprocess.run(["cp", "-r", host.home + "-backup/.", host.home], check=True)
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
