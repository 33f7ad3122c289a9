# One bad sector in an old segment stopped a node for good

**Closed** by [setting such files aside](../setting-files-aside.md).

Found by an independent tester (a model), in the area of storage, on a real ext4 over a device whose sectors fail.

**How it showed.** A client read a block that lay on a bad sector of a sealed segment. The node fetched the block, and exited with `input/output error` as it wrote it. Every later start failed.
With a bad first and last sector it died at every start too. So did a node with one bad sector in its open segment, and by reading one with a bad sector in `votes` or `pruned.reserve`.

**Cause.** The repair renamed the segment to `.open`, and wrote a frame's heads into the bad sector. Linux must read a page to write a part of it, so that failed. A start must read all of an open segment.
[The earlier fix](bad-sector-hides-segment.md) had been shown only on a test's disk, which healed at a write of any size.

**Fix.**

| Where the sector is | What happens now |
| --- | --- |
| A sealed segment | After any failed read it is mended in a copy. The copy keeps the file's index, less whatever could not be copied, and replaces the file only once it is whole |
| Both ends of one | Nine places must fail, not two, before the fault is taken for a passing one |
| An open segment, while the node runs | The heads are not written there, and the block is stored again |
| An open segment or `votes`, at a start | **Still open.** The start fails, and names the remedy |
| `pruned.reserve`, `votes.new` | It is emptied |

Snapshots, headers, certificates, the account index, `closings` and first states needed no change. The first three were tried on the real disk, and the rest were read.

**Cost.** A repair copies the segment, and the store's readers wait meanwhile.

**What is left.** A node with a lasting bad sector in an open segment or in `votes` stays down until its operator moves its folder away, and can be punished for the downtime. Two cures were weighed:

| Cure | Why not |
| --- | --- |
| Read `EIO` as damage | After a passing error, an only validator would sign new blocks in place of saved ones |
| Set the file aside, and start as a node that knows of a loss | Built, and [undone](passing-error-stops-ledger.md): an error that passed could stop a whole ledger for good |

**Tests.** `memdisk.Wear` now fails a write to part of a bad sector, and follows a file through renames. The older tests of bad sectors use it.
`TestAnyOneOrTwoBadSectorsOfASealedSegmentAreMended`, `TestABadSectorInAnOpenSegmentStopsNoRunningStore`, `TestABadSectorInTheReserveStopsNeitherSealingNorPruning` and `TestPruningASegmentThatIsBeingMendedDeletesBothItsFiles` failed before the fix.
`TestACopyThatLacksABlockNeverReplacesItsSegment` fails when its part of it is taken out. `TestAValidatorStartsWithALastingBadSectorInItsOpenSegment` is expected to fail.
