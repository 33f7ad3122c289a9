# A node that keeps every block could call one pruned

Suspected from reading by an independent tester (a model), in the area of storage. The race is too narrow to show on the real programs.

**Cause.** After a read failed, the API asked whether the block was still to be fetched, and otherwise said `out_of_range`. If the block arrived between the two, that ended a reader of events which had only this node.

**Fix.** A block is called pruned only if it lies below the store's floor.

**Test.** `TestANodeThatPrunesNothingNeverCallsABlockPruned`.
