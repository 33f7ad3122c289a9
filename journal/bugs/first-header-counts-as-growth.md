# Over a slow link, a name still meant the retired ledger

Found by an independent tester (a model), in the area of the clients.

**How it showed.** `balance --ledger mint --node URL` gave the retired ledger's 5, where the successor had 105. Both the node and the provider took over 1.2 s to answer.

**Cause.** [The check of a name at a node](own-follower-name-reads-retired.md) waits for a block after the newest seen. When the node was late, that was block 1, seen while proving the genesis.

**Fix.** Only a block that the node gives as its newest counts.

**Test.** `TestAnOldBlockAndASlowAnswerAreNoSignThatALedgerGrows` failed before.
