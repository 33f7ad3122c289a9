# Restarts across an incompatible release

## The problem

Two builds whose peer links differed both called themselves 0.1.0. An operator who installed the newer one and ran
`validator restart` saw the provider's node say "catching up" for two minutes, and was left with it cut off. Only
the log named the cause, once a minute. Three smaller faults came out of the same trial:

- The supervisor remembered `os.Executable()`, which resolves links. After a link was repointed, a restart ran the old program.
- A node that had not been at work before the restart only had to answer after it. So `restart` could succeed with nodes still behind.
- Nothing restarted the supervisor.

## Two kinds of restart

Restarting one node at a time exists to find a bad program at the cost of one ledger. It cannot cross a change of links:
the first node waits for a quorum that exists only once the others have gone too. So there are two kinds. A plain restart asks
the installed program for its version of the links, and refuses before it stops anything if that differs. `--at` stops
everything at one moment, which makes each ledger's pause as short as it can be.

## How the supervisor replaces itself

| Option | Why not |
| --- | --- |
| Exit, and let systemd start it | A validator in a terminal would stay down |
| Start a successor, and exit | The terminal and systemd both lose the process that they own |
| `exec`, and keep the nodes running | They die with the thread that started them, by design, and their links would have to be handed over. The case that needs a new supervisor needs new nodes anyway |
| **Stop the nodes, then `exec`** | Chosen. The process id stays, and the new program starts as after a reboot |

A devnet's supervisor simply exits, since its keeper already starts it again.

The plan is the supervisor's and is kept in a file, so it needs no open SSH session and survives a crash. The program and
the configuration are checked when the plan is made, and again at its time. If they fail then, the old processes run on and
`validator status` fails with the cause. That is no worse than being down, and better if the others' upgrade failed too.

## The program is pinned between restarts

The plain fix for the link is to start every node through it. But an operator installs hours before the agreed time, and a
node that crashed in between would come back on the new links, alone. So the supervisor resolves the link at its start and
at each restart, and at no other time. A program that is overwritten in place cannot be pinned like this, which is why the manual
recommends a link.

## Saying why a node is alone

A mesh records which dialled addresses answered with another version, network or ledger. Reporting each one would make
every laggard everybody's problem, and let one validator page all the others. A node names a problem only while it is out of touch or
stalled, and only if the remaining validators are no quorum or it has no link at all.

A node that reaches nobody cannot tell "they have all moved" from "they have not started yet", which is normal while a network is
founded. That gets advice after 15 s, and is no failure. The same 15 s is how long a restart bears with a named problem,
since validators never change over in exactly the same instant.

## Readiness

systemd is told that the validator is ready once every node answers, not once all have caught up. Catching up can take hours,
or need other hosts to start, and systemd kills a unit that is late. The unit's status line has the rest.

`After=time-sync.target` waited for nothing, since that target is reached when an NTP client starts. The usual cure,
`systemd-time-wait-sync.service`, waits without limit, so a reboot during an outage of NTP would end in a ban for downtime. The unit
asks the kernel instead, for two minutes at most.

## What a planned restart does

The command checks the programs, those under `[programs]` too, and the configuration, and returns. At that time the supervisor stops all nodes and replaces itself with the
installed program, in the same process, which starts them again. Each ledger pauses until more than two thirds of its power has done so, and loses nothing.

- `validator status` shows the plan, which survives a crash, a reboot and `restart --at now`. `validator restart --cancel` calls it off.
- Repoint the symbolic link late. If the supervisor happens to start before the agreed time, it runs the new program at once.
- Until enough others have restarted, a node says `INCOMPATIBLE PEERS`. After the agreed time, `validator status --wait 10m` waits for them.
- The checks run again at the agreed time. If they fail, nothing stops, and `validator status` exits with 1 and says why.
- A validator that has missed the time says `INCOMPATIBLE PEERS`. It joins the others with `validator restart --at now`.
