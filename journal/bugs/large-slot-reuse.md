# A large retired ledger could not be exported once its slot was reused

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disks had too little room for an export when a launch took the slot. More room did not help afterwards.

**Cause.** The supervisor tried once to copy the last state, and then stopped the node for good.

**Fix.** [Every validator keeps every retired ledger](../keeping-retired-ledgers.md), also without a slot, and tries again until it has the copy. The single try is deleted.

**Test.** `TestANewHostServesARetiredLedgerThatHasNeitherItsSlotNorItsProgram` covers a node without a slot. Only the tester's script, with 3.1 million balances on small disks, covers the full disk. It failed before the fix and passes after it.

**Cost.** See that entry.
