# Replacing hosts one at a time destroyed a retired ledger

**Found by** an independent tester (a model), on real processes.

**How it showed.** Four validators moved to new hosts in turn, from the backups that the manual asks for. After the fourth, no copy of a retired ledger was left, so its funds could have no successor.

**Cause.** A supervisor started nodes only for live ledgers, and kept a last state only from a node that it ran.

**Fix.** [Every validator keeps every retired ledger](../keeping-retired-ledgers.md). A new host stores the record of the retirement first, so its node is never a voter. It then starts the node, and fetches the last state by its root.

**The same mistake elsewhere.** The test showed that a node stopped all fetching once it had the last block. One that came there by a snapshot never got the older blocks. `Sync.FillIn` now fetches them.

**Test.** `TestANewHostServesARetiredLedgerThatHasNeitherItsSlotNorItsProgram`.

**Cost.** A new host fetches every retired ledger.
