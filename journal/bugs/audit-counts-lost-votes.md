# The audit counted votes that the provider had dropped

Known from reading, and shown by a model in the harness.

**How it showed.** v0 voted for a smaller set, and two others did so over seven days later. The provider rightly kept the set, and the audit reported that it was wrong. It did the same under rules 3 when eight later votes had displaced v0's.
It also passed a provider that took a 65th open vote.

**Cause.** The audit kept the voters of each motion, with no times and no order.

**Fix.** It keeps each validator's votes in order, with the lapse and both limits.

**What is left.** The audit does not know a ledger's terms, so it cannot always tell that a vote on them, or on a retirement, was for what was already so. It never counts those toward the limit of 64. Under rules 3 it can count one toward the eight, wrongly, which [is now fixed](audit-counts-idle-votes.md).
It does not model the limit on the bytes of votes, or those on motions that wait or are due together.

**Tests.** `TestAVoteThatWasLostMakesNoQuorum` and `TestAVotePastTheLimitIsCaught` failed without the fix.
