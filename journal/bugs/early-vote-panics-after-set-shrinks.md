# A node panicked if the set shrank while its early prepare was flushed

An independent tester (a model) found it. A slow flush during a departure ended the node with an index out of range.

**Cause.** The callback of `Voter.PrepareEarly` addressed the leader by its seat in the set at the time of asking. By then the node had saved further blocks.

**Fix.** `peerset.Set.At` returns nobody for a seat that no longer exists, which covers every late callback. Dropping a vote that returns after its height was tried too, but `TestAnEarlyVoteThatIsSlowToFlushStillLeaves` demands that each one leaves.

**Test.** `TestAnEarlyVoteMayComeBackAfterItsLeadersSeatHasGone` panics without the fix. A first version slowed every flush, and passed on the old code, since the node then saved nothing meanwhile. The simulator can now slow one file.

**Cost.** None.
