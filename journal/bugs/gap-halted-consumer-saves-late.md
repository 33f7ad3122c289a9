# A halted consumer saved one block after its lease had ended

Known from comparing the promises with the code, and shown on real processes by an independent tester (a model). **The behaviour stays, and the manual has changed.**

**How it showed.** A power cut fell between a block's prepare and its commit, and outlasted the lease. The consumer then finalized that block, with 49 transactions, 6.9 s after the lease had ended. The manual said that it "saves no transaction in between".

**Cause.** `Rules.acceptable` checks the lease only for a block without a lock.

**Why it stays.** A lock means that a quorum prepared the block, within the lease. Its commits may have reached one node, or one client, before the cut, and nobody else can tell. Validators who then refuse it either finalize another block at that height, which is a fork, or none.
It is one block, with a time inside the lease, and its signers stay liable until the ledger is retired. It could do harm only after a successor's export, and [a retired ledger now signs nothing](retired-ledger-moves-under-takeover.md).

**With quick blocks it can be two.** A child is prepared before its parent is final. Say that a quorum has prepared both within the lease. One node may then have made the parent final and gathered commits for the child, unknown to the rest.
So the same argument holds for the child. No signer prepares further ahead than that.

**The manual** now promises this by block time, and says that `halted` does not end an earlier transaction.
