# Transfers to a ledger that never made a block were frozen for good

**Found by.** An independent tester (a model), in the area `funds`.

**How it showed.** Another service held the new ledger's port on two of four hosts. A transfer of 500 was queued for it, and it was retired. `export` said "this node has no block yet", and a launch from its own first state took over nothing.

**Cause.** Only an export makes a first state that claims a line, and an export needed a certified header.

**Fix.** If the provider has read no block of a retired ledger, and a node of it says that it has none, the export is the first state, whose root the provider proves. The silence of all nodes is not enough.
Readers took a handover height of 0 for "not given", and would have waited for the ledger's last block for ever. From version 4 of the rules the provider records a 0, but only if it has read no block, and `lineage` says `no_blocks`.

The report also names a ledger whose nodes all exit, after a vote for a version that does not exist. A node that is told of the retirement now starts without that version, and serves.

**Tests.** `TestALedgerThatNeverMadeABlockHasASuccessor`, `TestOnlyALedgerOfWhichNoBlockWasReadIsTakenOverFromItsFirstState` and `TestARetiredLedgersNodeServesWithoutItsApplicationsVersion`.

**Cost.** A takeover's launch at height 0 reads one more record.
