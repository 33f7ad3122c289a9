# A flood of a ledger without a fee stops the other nodes on its disk

**Found by.** An independent tester (a model). It was [listed as a limit](floods-by-design.md). That a free ledger can be filled is one. That it takes the provider's node along was not.

**How it showed.** One validator had 12 MiB left. Valid payments came at 4,000 a second to a consumer without a fee. The disk filled, and that validator's node of the provider stopped once it had used the 2 MiB that its log had set aside.

**Cause.** All of a host's ledgers share its disk, and none had a quota.

**Fix.** The last 256 MiB of a disk are a reserve. The supervisor counts what each consumer's blocks take of it, and stops that node once this is over half of what is left (`diskwatch/share.go`).
So a flood gets a third. A quiet ledger runs on while another program fills the disk, which matters because a stop is punished as downtime. The provider's node is never stopped.
The rule covers ledgers with a fee too, since a builder pays that in its own currency. The node starts again once the free room has grown by half, or when its operator restarts it.
A ledger with a disk of its own is left alone. The first draft stopped that too, which an older script for `keep_blocks` showed.

The threshold and its timer replace nothing. The only look at the disk was an hourly warning, and a flood fills the reserve in minutes.

| Option | What stands against it |
| --- | --- |
| A node of a free ledger refuses new transactions while its disk is nearly full | The sender turns to the validator with the largest disk, and all must save its blocks |
| Stop every consumer at a fixed amount of free room | A quiet one would be punished for another's files |
| Count the whole folder, as the first draft did | A snapshot's copy or a fetched state would stop a node that has room for it, at every try |
| Prune a free ledger by default | The blocks that it drops may be the last copies |
| A quota of the file system | The service has no right to set one |

**Tests.** Those of `diskwatch/share_test.go`, and `TestOnlyAConsumerIsKeptDownForFillingTheDisk`. The tester's script left 0 KiB free before the fix, and 7,848 KiB with it, and the provider's node went on.
The consumer's node came back by itself once the disk was enlarged. Without the flood no node was stopped.

**Cost.** A busy consumer stops with up to 171 MiB still free, which is 13 minutes early at 2,000 payments a second. That holds for a pruned one too, if its blocks swing by a third of the room. The supervisor asks for each ledger's free room every second, and ten times as often within the reserve.

**Limits.** The validator is still punished for the flooded ledger's downtime, unless it adds room or prunes. A state's files are not counted, and neither is what a native program writes by itself.
Each start of the supervisor grants a new third. A follower has no reserve.
