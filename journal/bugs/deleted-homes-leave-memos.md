# Deleted homes left their memos in `/dev/shm`

**Found by.** An independent tester (a model), who found thousands after some devnets and a run of the tests.

**Cause.** A memo was named after its folder's inode, so nothing could tell that the folder had gone.

**Fix.** [Each memo names its folder, and the next signer to start sweeps up](../sealed-records.md#memos-of-deleted-homes).

**Test.** `TestOnlyTheMemosOfDeletedFoldersAreSwept`.
