# A retired ledger's node said that it was catching up for ever after a restart

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. Its report was lost, and only the name remained, so the bug was found again by reading and shown on the real programs.
It may have meant another symptom than this one.

**How it showed.** The same calls were put to one node before a restart, after a restart of all, and after a restart alone. Reads, events and exports were the same. But alone it refused a payment with `catching_up`, "try again shortly", where it had said that the ledger was retired.

**Cause.** A retired ledger's node [answers readers without a quorum](retired-ledger-unreadable.md), but admitted transactions by the engine's own view, which needs peers.

**Fix.** A node that holds a quorum's closings of its head, which it [now keeps](private-apis-never-final.md), refuses with `halted`. Without them it may lack the block that saved that very transaction, so the code stays, and the Go client adds that the ledger is retired.
Two more that were found by reading: the state of a ledger that halted before its retirement no longer turns from `halted` to `stalled`, and a node that restarts after a rotation no longer reports a wrong key for a ledger that needs none.

**Wrong guess.** The proof of being current, which runs out without blocks, was suspected. It does not bear on a retired ledger's reads.

**Test.** The end of `TestOneNodeProvesThatARetiredLedgerIsClosedAlsoAloneAfterARestart`.

**What was left.** A node that was behind forgot at a restart what its peers had claimed. That [was fixed later](retired-node-forgets-it-is-behind.md).
