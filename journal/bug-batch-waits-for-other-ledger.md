# A batch on a sound ledger waited for a batch on another that was down

Found by an independent tester (a model), who was breaking the fixes for batches. No release had it.

**How it showed.** One home paid batches on Quill and Tessel from one sender. Quill went down during its batch, and Tessel's one row waited 71 s, in silence.

**Cause.** [The check for copies](bug-batch-pays-twice-on-copy.md) read the record of every batch on an earlier ledger, and waited for its lock. Only then did it ask whether this ledger could be a copy of that one.

**Fix.** If the other record is in use, the question comes first. Always asking first would have made batches with no row in common depend on the provider. A batch still waits, without a message, for one on a ledger that it may be a copy of.

**Test.** `TestABatchDoesNotWaitForOneOnALedgerThatItCannotBeACopyOf` in `internal/host/payouts`.

**Cost.** None.
