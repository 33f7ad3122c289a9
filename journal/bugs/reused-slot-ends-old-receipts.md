# A retired ledger became unreadable when a new one took its slot

**Found by** an independent tester (a model), on real processes.

**How it showed.** `tx show` said that the node serves another ledger. Once the old signers were paid, true receipts no longer verified.

**Cause.** The supervisor stopped the old node, to free its ports.

**Fix.** The node moves to loopback ports, and the new ledger's node passes on its calls and peers. Both clients name their ledger in each call. See [Every validator keeps every retired ledger](../keeping-retired-ledgers.md).

**Test.** `TestANewHostServesARetiredLedgerThatHasNeitherItsSlotNorItsProgram`.

**Cost.** See that entry.
