# A successor silently lost its predecessor's block gap

**Found by** an independent tester (a model), on real processes.

**How it showed.** A ledger with a gap of 70 ms was taken over, and the successor made one block a second.

**Cause.** The launch inherited the fee and the state terms only, and the approval compared only those.

**Fix.** The launch inherits the gap unless `--block-gap` is given, and `consumer approve` names a gap that differs.

**Test.** `TestALedgerWhoseNodesNeverStartedIsEndedAndItsSuccessorKeepsItsGap`.

**Cost.** None.
