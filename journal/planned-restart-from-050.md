# From 0.5.0 by a planned restart

## The problem

Release 0.6.0 has a new peer protocol, and speaks no older one. At the moment of the upgrade, the supervisor that runs is 0.5.0's, so nothing that we write now can change how it decides.

## What 0.5.0 does

It asks the installed program for its version of the peer links. If that differs, a plain `validator restart` refuses before it stops a node, and names `--at`. We ran that with the commands of both releases, and no node's process changed.

Our own command had a hole. It replaced [a supervisor of another release whose provider's node gave no report](bugs/latecomer-restart-never-upgrades.md) at once, without that check. A node that was merely down would so have moved its validator alone.
It now does that only if the supervisor names the same links, which 0.5.0's does not. We found this by reading, and `TestOnlyASupervisorThatTheProviderMayHaveLeftBehindIsReplacedFirst` fails without the fix.

## What was deleted

| What | It served |
| --- | --- |
| The command's own check of builders' programs | A supervisor of 0.3 |
| A node that signs without its supervisor's signer, and a default for the supervisor's rules | Supervisors of 0.3 and 0.4 |
| Leaving a host's reach out of its calls, and the header that asked for it | A remote signer of 0.4 |
| Not replacing a supervisor that has a hold | 0.4, which lost its holds |
| Markers and a `closed` file for 0.3, and the supervisor's watch for version 5 of the rules | Going back to 0.3 |

The votes of a release before 0.4.0 are still taken over, now once and for all at a record's first start.

Two fields of a node's first order stay, though they are always true. A builder's native program of 0.5.0 needs them, and it runs on under the new supervisor, since its nodes talk only to each other.
Raising the version of the signer's connection would have let us delete them, but every such ledger would then have to be rebuilt before its network could upgrade.

## The rehearsal

`scripts/upgrade.sh` ran once, with `RATE=30`, on two cores of a busy Intel Xeon (Emerald Rapids). Five validators ran seven ledgers. One was banned four seconds before the planned time, and another missed it and came later.
All six running ledgers had made a block 12 s after that time, which includes the script's own polling. None of the load was lost, and the audit of 3,146 blocks passed.

By hand, on four validators: a native ledger that was not rebuilt stayed on version 6, took and sent a transfer, and reached version 7 at a second planned restart. A follower of 0.5.0 logged the other protocol, and went on from its data under 0.6.0.
No validator came a day late, and no large network was tried.
