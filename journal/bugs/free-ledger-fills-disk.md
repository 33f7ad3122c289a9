# A flood of a ledger without a fee stops the other nodes on its disk

**Fixed,** [as told below](#the-fix). An independent tester (a model) found it, and it was [listed as a limit](../floods-by-design.md). That a free ledger can be filled is one. That it takes the provider's node along has no proof.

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

## The fix

The last GiB of a disk is a reserve. Each node counts the bytes of its own blocks there, less what pruning has given back. Its room is what is free, less twice that. So a flood gets a third of the reserve, and a quiet ledger keeps the rest.

| Room | What the node does |
| --- | --- |
| Any | It offers a 64th of it for a block |
| Under 2 MiB | It refuses new transactions. Those that it has accepted still fit |
| Under 1 MiB | It offers nothing. If a third of the power does, blocks are empty, and the other nodes refuse transactions after six of those |
| None, and a quorum has gone on for a 16th of what is free | A consumer's node saves no more blocks, and logs why. It goes on by itself once there is room |

Validators with like disks thus keep making empty blocks, so pruning, snapshots, updates and evidence go on. No node is killed. The provider's node never stops saving, since every other ledger depends on it.

**What is left.** The count is in memory, so each restart gives a flood a third of what is then free. An outvoted node stops pruning too, and is punished for downtime unless its operator makes room.
A node with room may accept transactions in the six blocks before it learns that a quorum has none. Empty blocks, and a state that grows by more than its blocks' bytes, can still fill a disk in the end.

**Test.** `internal/engine/flow/disk_test.go`. The tester's script passed on real processes, and was then deleted.
