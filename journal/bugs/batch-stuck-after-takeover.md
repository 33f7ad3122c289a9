# A batch that was run on a halted ledger could not be finished on its successor

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** The successor sent the user to the old ledger, which gave no outcome, and sent the user back.

**Cause.** A row closed only on a receipt or a proven expiry. A retired ledger makes no block that outlives its last transactions.

**Fix.** `Batch.Settle` asks the provider for the handover's height, and has the old ledger's blocks searched through it. A row that they do not hold is due again.
So is a row that was paid *above* that height, which the successor lacks and which had counted as paid. A batch that has gone on to a successor refuses to run on the old ledger.

**Test.** `TestOnASuccessorOnlyWhatItTookOverIsPaid`, with a row that is kept, two that are undone and one that is lost.

**Cost.** A run on a successor needs the provider if a row was sent to a predecessor, and that ledger's nodes if a row is open. A takeover under version 2 of the rules names no height, so its open rows stay open.
