# `keep_blocks` freed nothing on a full disk whose log had a gap

**Found by.** An independent tester (a model), in the area `operators`.

**How it showed.** After "free some space" and a second full disk, a validator with `keep_blocks` failed at every start.

**Cause.** That of [pruning-cannot-clear-full-disk](pruning-cannot-clear-full-disk.md), which another tester found apart.

**Fix.** The same.

**Test.** `TestOldBlocksBelowAGapArePrunedOnAFullDisk`.

**Cost.** None beyond that one's.
