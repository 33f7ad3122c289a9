# Pruning passed over everything below a gap

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** A node filled its disk while it fetched the blocks of an outage. With `keep_blocks` it pruned nothing and stopped at every start, though 24 of its 34 MB were old.

**Cause.** `Keeper.prune` searched from `Store.First`, which is the start of the unbroken run at the end of the log.

**Fix.** `Store.OlderThan` searches all that is held, by the times in the indexes. The floor goes just above the newest old block, and is still bounded by the older snapshot.

**Test.** `TestOldBlocksBelowAGapArePrunedOnAFullDisk`.

**Cost.** The blocks since the older snapshot are still fetched, gap and all, until the node has written another.

The first version stopped pruning until the next snapshot once it had moved the floor at all. A wiped node that had run five blocks before its restore then pruned those five, and fetched the rest of history.
`TestAPruningNodeThatLostItsDiskDoesNotFetchAllOfHistory` caught that. Pruning now goes on at each block until the floor is above every gap.
