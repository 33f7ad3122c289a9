# A program deleted the snapshots of a later release

**Found by.** An independent tester (a model), in the area `storage`. It came from reading.

**How it showed.** It had not been run. The tests below then showed both snapshots gone after one start.

**Cause.** `Keeper.Load` took any error for damage: a later format, later rules, or a read that failed. It also pruned before it had looked at a snapshot. Validators that prune and roll back together would have had no state left.

**Fix.** Only bytes that fail their checks are deleted, and only once no snapshot has proved to be a later release's. A file that cannot be read is passed over and kept. Any other error stops the start, before pruning.

**Test.** `TestASnapshotOfALaterFormatStopsTheNodeAndNothingIsDeleted`, `TestAStateUnderLaterRulesStopsTheNodeAndNothingIsDeleted` and `TestSnapshotsOutlastAReadThatFails`.

**Cost.** None. The release before this one still deletes them, so do not start it on data under version 4 of the rules.
