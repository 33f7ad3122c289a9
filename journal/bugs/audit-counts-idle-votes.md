# The audit accused a provider that had ignored a vote for what was already so

Known from reading: [the fix for lost votes](audit-counts-lost-votes.md) left it open. A model showed it in the harness. **Fixed.**

**How it showed.** Under rules 3, v0 had eight votes open, and then voted for the fee that a ledger already had. The provider rightly kept all eight, and the oldest later passed. The audit reported a wrong set of validators.

**Cause.** The audit did not know a ledger's terms, so it kept the ninth vote and dropped the first. It did the same for a vote to retire a ledger that had been given notice for being overdue.

**Fix** (`audit/terms.go`). It follows each ledger's version, fee and state terms, from the first state or the launch through each motion. That replaces its memory of the last motion's id. It also counts any notice as settling a retirement, so such votes now count toward the limit of 64.
It reads a motion's values with the motion's own methods, as it does settings.

**Test.** All five cases of `TestAVoteForWhatIsAlreadySoDisplacesNone` fail without the fix. The audit was not run on real processes under rules 3.

**What the audit still passes.** None of these is one of the promises that it checks, and none was attempted here.

- A provider that keeps too many votes on terms, or too many bytes of votes. The audit does not follow gaps and modules, so it cannot always tell that such a vote was kept. That [is now fixed](audit-misses-votes-on-terms.md).
- A sweep that ends a few blocks late, or a window of downtime that ends later than it could have. That [is an open bug](audit-misses-late-penalty.md).
- A wrong node of a validator that publishes no API, and that the profile does not list. No audit can ask a node whose address it is not told, so that is a limit.
