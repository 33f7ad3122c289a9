# `--propose --sign-only` failed if a node that had answered took 2 s in all

**Found by.** A model that ran the tests of `cli` with one call in eight delayed by about a second. `TestNoSessionOrProposalIsSignedThatEndsBeforeItsTransactionIsValid` failed in 1 run of 7, with "context deadline exceeded".

**Cause.** The command asks for the account's officers, and then for each officer's keys. It may be offline, so it gave all those questions and their proofs 2 s together.
With no first answer the key stands for itself, but a later question that ran out of time failed the command. A distant user could meet that too.

**Fix.** Only the first question has the 2 s. Its answer shows that a node is in reach, so the others have the usual patience.

**Test.** `TestAProposalIsSignedThoughANodeThatHasAnsweredIsThenLate` failed before. It runs the real API server in the test's process. The test that showed the bug is unchanged.

**Cost.** If the nodes go silent after that first answer, the command fails after 10 s and not 2.
