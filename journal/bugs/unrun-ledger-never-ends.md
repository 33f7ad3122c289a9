# A ledger whose nodes never started could not be ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** `consumer end --height 0` asked for a node, even with `--force`. What had been sent to the ledger stayed frozen.

**Cause.** The command wanted a node's word that there was no block.

**Fix.** With `--force` it names block 0 if the provider has read no block and no node claims one. An empty folder is not enough without the flag, since every restored host has one.

**Test.** `TestALedgerWhoseNodesNeverStartedIsEndedAndItsSuccessorKeepsItsGap`.

**Cost.** None.
