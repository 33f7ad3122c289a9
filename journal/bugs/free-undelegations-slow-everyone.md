# Free undelegations that no block could hold slowed everyone

Found by an independent tester (a model), who tried the newest fixes to the rules. It was a regression of [the waiver](all-in-holder-cannot-leave.md), and was never released.

**How it showed.** 10,000 holders without funds each sent a whole undelegation whose `after` named a failed transaction. A paying user's median went from 0.52 s to 1.40 s,
and four honest validators ignored 9,829 of each other's messages. Nobody paid anything.

**Cause.** A block holds a waived transaction only if it succeeds, but the gate waived it without a look at its predecessor. So it was ready in every pool, and could never be saved.
Its node forwarded it to each leader until it expired, and each leader charged that node for the waste.

**Fix** (rules 4, `Machine.waives`). A transaction that follows another is never waived. Admission, renewal and execution all ask that one function.

| Other rule | Why not |
| --- | --- |
| Waive it if its predecessor has succeeded | The gate must then learn outcomes, and one that waits for a pooled predecessor is still forwarded for nothing. A holder loses little by waiting before it sends |
| Drop a waived entry once a block has left it out | An entry node cannot tell that from a full block, and the sender can send it again |

**Test.** `TestNoPoolKeepsAnUnpaidUndelegationThatFollowsAFailure` failed without the fix.

**Cost, and what is left.** A holder without funds cannot use `after`, and is told `fee_too_low` at once. By reading, one other waived transaction fails: that of the last validator's only holder.
That is one account in a network, and a pool takes one of its transactions at a time.
