# A copy of a retired ledger could be paid rows that it already had

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** The tester read it in the code, and a test confirmed it. It was not run on the real programs. A takeover undoes a batch's rows, and the batch notes that. A `--copy` from the old ledger's later export still has those payments, yet the same rows passed the check for overlaps there.

**Cause.** The journal noted an undone row as expired, and the check forgets what has expired.

**Fix.** The note also says `undone`. Such a payment counts on a ledger that may be a copy, even after the successor has paid the row afresh, and does not count in its own currency.

**Test.** `TestACopyMayHaveWhatATakeoverHasUndone`.

**Cost.** One field, which older releases ignore. A copy of the successor, or of the earlier export, is refused those rows too, since nothing records what a copy is of. Another `--memo` pays them.
