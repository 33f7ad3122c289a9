# A retired ledger whose program could not be rebuilt was unreadable after an upgrade

**Found by** an independent tester (a model), on real processes.

**How it showed.** No validator started its node, and each logged an error every 15 s.

**Cause.** A program from before 0.4.0 cannot use the supervisor's signer, and only that program could run the node.

**Fix.** Harbor's own program stands in for one that is missing, outdated or keeps crashing. It starts from the state at the recorded end, so it runs no block. To run the old program without keys would have helped only hosts that still have it.

**Test.** `TestANewHostServesARetiredLedgerThatHasNeitherItsSlotNorItsProgram`.

**Cost.** A stand-in cannot answer the application's own queries, and takes one more copy of the last state. It needs a copy of that state on some validator, and fails on a host whose log has blocks that a vote gave up.

**A false alarm.** The tester's script later failed in its set-up, where a new client reads the retired ledger from nodes of 0.3.0. That is the price of [deleting the clients' adapter](liars-pose-as-old-nodes.md).
With the old client until the validators have upgraded, the script and its control pass.
