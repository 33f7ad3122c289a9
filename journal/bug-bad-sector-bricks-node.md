# One bad sector in an old segment stopped a node for good

Found by an independent tester (a model), in the area of storage, on a real ext4 over a device whose sectors fail.

**How it showed.** A client read a block that lay on a bad sector of a sealed segment. The node fetched the block, and exited with `input/output error` as it wrote it. Every later start failed.
With a bad first and last sector it died at every start too. So did a node with one bad sector in its open segment, and by reading one with a bad sector in `votes` or `pruned.reserve`.

**Cause.** The repair renamed the segment to `.open`, and wrote a frame's heads into the bad sector. Linux must read a page to write a part of it, so that failed. A start must read all of an open segment.
[The earlier fix](bug-bad-sector-hides-segment.md) had been shown only on a test's disk, which healed at a write of any size.

**Fix.**

| Where the sector is | What happens now |
| --- | --- |
| A sealed segment | After any failed read it is mended in a copy. The copy keeps the file's index, less whatever could not be copied, and replaces the file only once it is whole |
| Both ends of one | Nine places must fail, not two, before the fault is taken for a passing one |
| An open segment, while the node runs | The heads are not written there, and the block is stored again |
| An open segment or `votes`, at a start | The file is set aside, and the node starts under R4, as one that knows of a loss (`node/aside.go`) |
| `pruned.reserve`, `votes.new` | It is emptied |

Snapshots, headers, certificates, the account index, `closings` and first states needed no change. The first three were tried on the real disk, and the rest were read.

Reading `EIO` as damage would have been shorter. But an only validator would then, after a passing error, sign new blocks in place of saved ones. Under R4 it waits.
A passing error used to cost only a restart, so a start puts back what can be read again, and a waiting node stops as soon as that is so. It looks after 1, 2, 4 and more seconds, since a drive may spend seconds on each try.

**Cost.** A start reads the open segments once more, which the next step finds in the cache. A repair copies the segment, and the store's readers wait meanwhile. A node that has set a file aside fetches up to 512 blocks,
and needs the answers that a wiped one needs: among four equal validators, all three others. A segment that was set aside stays on the disk until an operator deletes it.

**What is left.** Nothing is served from a file that is aside. A validator with over two thirds of the power and a lasting bad sector in one of those two files needs its operator, as after a wipe.

**Tests.** `memdisk.Wear` now fails a write to part of a bad sector, and follows a file through renames. The older tests of bad sectors use it.
`TestAnyOneOrTwoBadSectorsOfASealedSegmentAreMended`, `TestABadSectorInAnOpenSegmentStopsNoRunningStore`, `TestABadSectorInTheReserveStopsNeitherSealingNorPruning` and `TestPruningASegmentThatIsBeingMendedDeletesBothItsFiles` failed before the fix.
`TestACopyThatLacksABlockNeverReplacesItsSegment` and the five in `node/aside_test.go` fail when their part of it is taken out.
