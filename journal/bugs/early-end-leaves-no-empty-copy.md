# A validator kept no copy of a ledger without blocks if the end came first

**Found by.** The project's checks, on a busy machine. It was a regression, and never released.

**How it showed.** `TestALedgerThatNeverMadeABlockHasASuccessor` once waited in vain for a validator's copy of the last state.

**Cause.** [The custody of last states](../keeping-retired-ledgers.md) asks the node for a copy only until the end is recorded. An end at block 0 then needed only the first state, so nobody wrote the empty file that stands for it. The node's closing and its copy race.

**Fix.** An end at block 0 writes that file.

**Test.** That test, which no longer depends on the race.

**Cost.** None.
