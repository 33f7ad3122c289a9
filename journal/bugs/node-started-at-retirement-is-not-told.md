# A node that started as its ledger retired was not told

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. The gap was old, but [the second check of a program's rules](overwritten-rollback-destroys-state.md) had widened it from one fork to some 30 ms.

**How it showed.** Validators held and released their nodes until the ledger retired. Three of four then ran for 40 s without closing it, and the export was not `final`. Only a restart, or the supervisor's next reading of the provider, mended it.

**Cause.** A start reads the retirement into the node's first order, and publishes the process later. A retirement in between found no process to tell.

**Fix.** The runner passes the retirement on once more after it has published the process. Whichever of the two comes second tells the node. The supervisor's other orders are repeated, or wait for a start to end.

**Test.** `TestANodeThatStartsAsItsLedgerRetiresIsTold` failed before. With the tester's script, all 20 nodes of five retirements closed their ledgers.

**Cost.** One more order at the start of a retired ledger's node.
