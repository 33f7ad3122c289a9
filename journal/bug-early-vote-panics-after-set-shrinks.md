# A node panicked if the set shrank while its early prepare was flushed

An independent tester (a model) found it. A slow flush during a departure ended the node with an index out of range.

**Cause.** The callback of `Voter.PrepareEarly` addressed the leader by its seat in the set at the time of asking. By then the node had saved further blocks.

**Fix.** The callback sends nothing once the node is past the vote's height. Since this is the second panic of its kind, `peerset.Set.At` also returns nobody for a seat that no longer exists.

**Test.** `TestAnEarlyVoteMayComeBackAfterItsLeadersSeatHasGone` panics without the fix. A first version slowed every flush, and passed on the old code, since the node then saved nothing meanwhile. The simulator can now slow one file.

**Cost.** None.
