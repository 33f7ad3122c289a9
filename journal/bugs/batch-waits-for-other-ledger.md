# A batch on a sound ledger waited for a batch on another that was down

Found by an independent tester (a model), who was breaking the fixes for batches. No release had it.

**How it showed.** One home paid batches on Quill and Tessel from one sender. Quill went down during its batch, and Tessel's one row waited 71 s, in silence.

**Cause.** [The check for copies](batch-pays-twice-on-copy.md) read the record of every batch on an earlier ledger, and waited for its lock. Only then did it ask whether this ledger could be a copy of that one.

**Fix.** The other record is read without its lock. The first fix asked the question first if the record was in use, and still waited for a ledger of which this may be a copy. Once running ledgers counted as sources, that was every older one.

**Test.** `TestABatchDoesNotWaitForOneOnALedgerThatItCannotBeACopyOf` in `internal/host/payouts`.

**Cost.** None.
