# `stake show` named a latest time that was too early

Found by an independent tester (a model), in the area of stake.

## How it showed

A consumer died, validators voted `retire_after` down from 45 s to 3 s, and someone undelegated. `stake show` promised 17 s, and the payout came after 56.

## The cause

The forecast took the worst case to be a consumer that stalls just before the withdrawal's block. But blocks from before a vote keep the longer timeout, so an earlier block can have the later deadline.

## The fix

`Deadlines.LatestOverdue` also tries the last block of each era that the consumer has not acknowledged. Deadlines rise within an era, so that covers every block.
It reads those blocks' times, which an older node's proof lacks, so it applies from version 4 of the rules.

## Tests

`TestThePublishedBoundHoldsForAWithdrawalAfterAVoteForAShorterTimeout`, which fails without the fix.

## The cost

The query reads one more page for each vote above the horizon. A client of the last release runs its own query, and still names the early time.
