# `--after` called a payment expired that was saved on another ledger

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A payment on tessel named one that was saved on quill. The error said that the earlier one had expired, which invites paying it twice.

**Cause.** An id names no ledger. The client proves only that this ledger's blocks lack it, which does rule out the later transaction.

**Fix.** Both clients say what is proven: the predecessor is in no block of this ledger, its time has passed, and another ledger may have it. The kinds of error are unchanged. A search of the other ledgers would have mended only the command, and `tx show` does that already.

**Tests.** `TestAPredecessorThatExpiresJustAfterTheRefusalIsStillReported`, and the like check in `devnet.test.ts`.

**Cost.** None.
