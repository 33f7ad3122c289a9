# "A vote by T delays no withdrawal" was false after a vote for shorter periods

**Found by** an independent tester (a model), who was testing the fixes for retirement and votes.

**How it showed.** With a consumer dead, validators shortened `trust_period`, and voted it out 9 s before the time that was named. The withdrawal was paid 13 s late.

**Cause.** `Deadlines.VoteBy` subtracted the present hold from the withdrawal's due time. A retirement also waits for leases of the earlier length (`earlier.Held`).

**Fix.** If those end after the withdrawal is due, no vote is in time. `VoteBy` then names the time of the awaited block, which has passed, so the advice
says that each moment can delay withdrawals, and the metric is negative. Only times are compared, as before.

**Test.** `TestNoTimeIsLeftForAVoteOnceAnOlderLeaseOutlastsTheWithdrawal` in internal/crosschain/provider compares the answer with what a vote then does. Its late case fails without the fix.

**Cost.** None. Only a query's answer changes.

**Late blocks.** Comparing heights too was suggested later. But the unbonding period counts blocks as the retirement does, so late blocks delay a withdrawal by as much with no vote at all.
`TestAVoteInTimeDelaysNoWithdrawalHoweverLateTheProvidersBlocksAre` shows that in the harness, with no change to the code.
