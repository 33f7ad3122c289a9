# On a successor, freezes used up the reserve again

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** A full ledger with many freezes was taken over. On its successor, a deposit and a proposal to replace a key failed with `state_full`.

**Cause.** The count of what freezes had added lay among the ledger's own records, which no export has.

**Fix.** It lies in the bank, and a successor inherits it with the freezes.

**Test.** `TestASuccessorKnowsWhatFreezesHaveAddedBeyondTheLimit`, which cannot compile without the fix. The tester's script failed before it, and passes.

**Cost.** The count's own entry takes room.
