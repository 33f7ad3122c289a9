# A node panicked if the set shrank while it caught up

An independent tester (a model) found it, in the area `stress`. Six minutes of churn among 48 validators gave 30 panics with an index out of range in `Touch.judge`.

**Cause.** A wave of questions kept peers whose links had ended. Seats are renewed only for linked peers, so theirs were those of the larger set.

**Fix.** `judge` counts only linked members, and a peer that has unlinked owes no answer.

**Test.** `TestAPeerThatWasAskedMayUnlinkAndLoseItsSeatBeforeTheVerdict` panics on the old code.

**Cost.** None.
