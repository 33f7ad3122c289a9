# `--forget` on a stopped validator skipped its check, and funds existed twice

Found by an independent tester (a model).

**How it showed.** A lone validator's consumer was restored from before a transfer of 500 that the provider had taken. The operator ran `moved --forget` before starting the validator. It succeeded, and both sender and recipient held the 500.

**Cause.** If the other ledger could not be asked how far it had read, the command only printed a note. We had feared that each ledger would wait for the other to be forgotten.

**Fix.** It refuses, as `abandon` does. The ledgers do not wait for each other: a waiting consumer's node still says how far it has read, so the provider can be forgotten first.

**What is left.** A home that has no consumer's genesis yet asks no consumer before it forgets the provider.

**Test.** `TestBlocksThatAnotherLedgerHasReadAreGivenUpOnlyByForce`.

**Cost.** If no node of the other ledger runs, the operator must start one or pass `--force`.
