# A new group after a kill stops the network until its operators act

**Found by.** An independent tester (a model).

**Partly fixed.** The signer's [memo in the machine's memory](../originals-and-rollbacks.md) now proves that the record is the newest. Such validators come under rule R10, and need no operator if all return.

**Still open** where the memo is gone too: after a power cut, or in a new pod of Kubernetes. `TestANewGroupAfterAKillMakesNoCopy` checks the first case, and is expected to fail on the second.

**How it showed.** Four validators were killed, their homes were given `chgrp -R`, as Kubernetes does at each mount, and they were started. None signed until `validator moved`. Nothing is lost.

**Cause.** The record's file then has its own identity and a later time of change, [just as after a restore in place](../signer-knows-a-copy.md#a-change-of-owner-after-a-crash). To excuse one is to let the other fork a ledger. A cure needs something that each vote changes, and that no restore can put back.

**Other options.** These were weighed by reasoning. None was built.

| Option | Why not |
| --- | --- |
| Excuse a change of group | Kubernetes sets the same group at every mount, also after a restore |
| Let all validators vouch for each other if their records agree | Backups from one moment agree too |
| Each vote makes a new file, whose identity the label names | It adds about a sixth to the signer's cost, and covers no power cut. A backup of a running home fails on a name that has gone |
| Each vote exchanges the names of two of a dozen empty files, and the label names their order | No name ever goes, but `cp` refuses a file that is replaced while it copies |

The last two could still be tried. The manual now names the setting under which Kubernetes leaves a volume alone.
