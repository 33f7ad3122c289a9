# A read error that passed stopped a ledger for good

Found by an independent tester (a model), who was testing [the fix for bad sectors](bad-sector-bricks-node.md) on a real ext4 over a device whose sectors fail. It was a regression of that fix, and was never released.

That fix had a start rename an unreadable open segment or `votes`, and go on under R4, as a node that knows of a loss. A later start put the file back if it could be read.

**How it showed.**

| Trigger | Result |
| --- | --- |
| Three of four validators cannot read one sector for 5 s | No block came again, though every file read whole. 0.2.0 goes on by itself |
| One of four is down, and another has such an error as it starts | No block came until the fourth was back |
| A retired ledger's node sets its segment aside while its peers are down | It answered from its snapshot, 118 blocks old, and said that it had caught up |
| An operator supplies a rescued copy that lacks one sector, as the manual advised | The ledger did not go on |

The tester also saw that 0.2.0 ignores the renamed files. By reading: a marker that could not be written was later taken as deleted by the operator, which deleted the old `votes`;
a segment that stayed aside was never served or pruned; and the wait between looks at the file doubled without bound.

**Cause.** A start cannot tell a lasting error from a passing one, and treated both as a loss. While it waited, the node fetched blocks into a new file. One block past the old file's last made the old one unfit to be put back,
and that is the usual case, since the error first fails the append of a block that peers have. R4 and R5 then held though nothing was lost. A scan ends at a zeroed sector, so a rescued copy counted only up to its hole.

**Fix.** The setting aside is undone. Such a start fails, as in 0.2.0, and now names the remedy: move the whole folder away, which is the wipe that the simulator and the fault tests cover. Sealed segments are still mended in a copy.
The manual no longer advises a copy with a hole.

The tester proposed merging the old file's vote and blocks into the new files. That was not built. It mends the first two rows only, and adds a second way for votes to come back.
A passing error would also still make a validator count as faulty for a time. The old bug keeps one node down, and this one stopped ledgers.

**Cost.** A lasting bad sector in one of those files needs an operator again. It is a known issue.

**Tests.** `TestAPassingReadErrorOnMostValidatorsCostsOnlyARestart` holds the engine to failing, naming the remedy, keeping its files and then going on. Before the fix it failed only for the message:
the setting aside was in `node`, whose real folder no test can make fail with `EIO`. So only the runs on the failing device show the regression itself. The five tests of the removed code went with it.
`TestASegmentThatCannotBeReadAtAllIsTriedAgain` again opens its store during the fault, a case that the earlier fix had dropped.
