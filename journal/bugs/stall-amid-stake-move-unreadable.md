# A ledger that stalls as stake moves answers no query

Known from reading: it is the cost of [the fix for a handover](handover-leaves-stale-node.md). A model showed it in the engine's harness, and did not run it on real programs. **Still open.**

**How it shows.** Two of four equal validators commit a block that delegates one unit, and are then cut off. They hold half of the old set and about half of the new, so no later block can be made without them. They refuse to answer all the same.

**Cause.** A validator that is locked on a block which changes the set vouches for nobody, however small the change. The header has only the next set's hash.

**Where no fix exists.** Say that those in touch hold at most two thirds of the old set, and under a third of the new. The others can then finish the block and go on alone, and nothing of that need cross the cut.
Those in touch get the same messages as if the others were dead, so any answer of theirs may be stale. The manual had filed the whole bug under that proof, but it does not cover those who hold over a third of both sets.

**The attempt.** Only a lock on a block that the validator lacks was made to count. That cured this case, and `TestValidatorsThatHaveCommittedAHandoverVouchForNobody` then had a node answer from block 3 of 11. So it was not kept.

A sound fix counts each echo in both sets. The reader must then learn which block each peer is locked on, since they may differ, and hold that block's next set. An echo does not name the lock, and a validator may commit a block without having run it.
So that needs a new message, and was not built.

**Test.** `TestHalfOfBothSetsKeepsALedgerReadableThatStallsAsStakeMoves` is expected to fail.
