# A key rotation still undid a closing, for a reader of one node

**Found by.** An independent tester (a model), in the area of the clients, while testing [the fix for rotations](rotated-keys-never-close.md).

**How it showed.** Three of four validators rotated their keys after a ledger was closed. An unbonding period later, a reader who reached only the fourth's node saw a payment go from `expired` back to `unknown`.
It stayed so until that node restarted. No verdict was false.

**Cause.** A retired ledger gets no updates, so its node learns of new keys only from a checkpoint. It had only the one of its start, and neither sought nor took a closing under a later key.

**Fix.** While its ledger may have ended, a node reads the checkpoint that its host keeps renewed, and gathers closings under those keys. It keeps those that its first checkpoint counts, for readers whose own is older.
The same set now decides whose claim of a later block the node heeds, which had the same mistake. That part has no test of its own.

**Test.** `TestARetiredLedgerStaysClosedAfterItsValidatorsHaveDestroyedTheirKeys` now also asks one node that has not restarted. It waited in vain before the fix.

**Cost.** A retired ledger's node, and a follower of a halted one, reads the profile once a second. A host renews that every fifth of its trust, or every ten minutes if that is sooner, so a rotation takes as long to be noticed.
