# A passing read error at a start deleted both sound snapshots

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A network's only validator pruned its blocks. For one start, reads of its snapshots failed with `EIO`. It logged that both were damaged, deleted them, and then stayed at height 0 on a sound disk.

**Cause and fix.** They are those of [a later release's snapshots](later-release-snapshots-deleted.md), which was known only from reading: `Keeper.Load` took any error for damage. A file that cannot be read is now kept.

**Test.** `TestSnapshotsOutlastAReadThatFails` in `internal/engine/upkeep`.
