# The witness failed a network because a validator that had left was stopped

**Found by.** An independent tester (a model), while testing the witness. Its report was lost, and only the name remained, so the bug was found again by reading and shown on the real programs.

**How it showed.** One of five validators left, and stopped its nodes. `witness watch` failed "Every node recovers". The audit passed.

**Cause.** The sweep demanded a saved payment through every validator that the provider lists, and the list keeps those that are gone.

**Fix.** The sweep reads the list again, and drops a node if its validator has left or is banned and it does not answer. One that answers is judged as before, and so is a jailed validator. On the witness's own devnet nobody is excused.

**Test.** `TestTheSweepExcusesOnlyTheSilentNodesOfValidatorsThatAreGone`.

**Cost.** One more query. The status is one node's word.
