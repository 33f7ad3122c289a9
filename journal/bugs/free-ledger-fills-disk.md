# A flood of a ledger without a fee stops the other nodes on its disk

**Open.** An independent tester (a model) found it, and it was [listed as a limit](../floods-by-design.md). That a free ledger can be filled is one. That it takes the provider's node along has no proof.

**How it shows.** One validator has 12 MiB left. Valid payments come at 4,000 a second to a consumer without a fee. The disk fills, and that validator's node of the provider stops once it has used the 2 MiB that its log had set aside.

**Cause.** All of a host's ledgers share its disk, and none has a quota.

**The attempt, which was undone.** The last 256 MiB of a shared disk were a reserve. The supervisor counted what each consumer's blocks took of it, and killed that node once this was over half of what was left.
The node started again once the free room had grown by half. The script then left 7,848 KiB free in place of none, and the provider's node went on.
But an independent tester (a model) found three cases in which it stopped a node that had room, each in 2 runs of 2:

| Case | What happened | Why |
| --- | --- | --- |
| `keep_blocks = 100`, 45 MiB free, and a burst that fits | All four nodes of the ledger were killed with 27 MiB free, and were still down 330 s later | Only the stopped node could make room, by pruning |
| 48 MiB free, a snapshot of 32 MiB, and 7 MiB of new blocks | The node was killed amid its snapshot, and stayed down | The draft lowered the free room, and only the stopped node would remove it |
| A consumer with a disk of its own, on a host that leaves another ledger to other hosts | The node was killed with 13 MiB of 24 free | A folder that does not exist counted as sharing the disk |

The third is a slip. The first two come from the design: a killed node cannot give back room, and validators with like disks stop together, which stops their ledger.
Patches were weighed and not built. To spare nodes that prune lets a flood through, and to remove a snapshot's draft leaves the other files that come and go, such as a large state's.
A cure should stop a node from taking new blocks while it goes on pruning and finishing its files.

**Other options.** These were weighed by reading the code.

| Option | What stands against it |
| --- | --- |
| A node of a free ledger refuses new transactions while its disk is nearly full | The sender turns to the validator with the largest disk, and all must save its blocks |
| Stop every consumer at a fixed amount of free room | A quiet one would be punished for another's files |
| Prune a free ledger by default | The blocks that it drops may be the last copies |
| A quota of the file system | The service has no right to set one |

Until it is fixed, approve no ledger without a fee, or set `keep_blocks`.

**Test.** `bugs/run free-ledger-fills-disk` shows it on real processes, and is expected to fail.
