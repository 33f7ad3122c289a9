# A batch said that nothing was paid, though the provider had proven the handover

Found by an independent tester (a model), in the area of the clients.

**How it showed.** A batch was killed with rows open, its ledger was taken over, and the old nodes were gone. On the successor it called 16,384 paid rows `unchecked`.

**Cause.** Any error about an earlier ledger marked all its rows, also one from settling the open ones.

**Fix.** Only a ledger whose successor is not known is unchecked. It came with [the check at a batch's end](suspended-batch-says-undone-paid.md).

**Test.** `TestARowThatStaysOpenLeavesNoKeptRowUnchecked` failed before.
