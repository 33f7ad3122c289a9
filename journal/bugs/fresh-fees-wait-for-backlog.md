# With short blocks, fresh fees waited for an outage's backlog

Found by an independent tester (a model), in the area of the core.

## How it showed

With 200 ms blocks and after an outage of 100 s, only 53% to 64% of fresh fees were shared out within a minute, and the backlog went faster.

## The cause

An amount joined the backlog's stream if it was to take over 60 blocks, which means 60 s only with one-second blocks. At 200 ms all fees did. At 10 s a backlog joined the fresh fees instead.
Also, what was paid into the provider's pool was averaged with that currency's fresh fees, though the manual says that it is shared out in the same block.

## The fix

From version 4 of the rules the limit is 50 s plus ten blocks, which is the same as before with one-second blocks. A plain 60 s was suggested, but fresh fees take 15 s plus twice their
journey, and a journey of three 10 s blocks would pass that. A payment into the pool now joins no stream. It is shared out whole in its block, or in the first that has stake behind its set.

The stake model has both rules.

## Tests

`TestFreshFeesAndABacklogKeepTheirOwnPaceAtAnyBlockInterval` fails without the fix at 200 ms and at 10 s. `TestAPaymentToThePoolIsSharedAtOnceAndHurriesNoFees` fails too.

## The cost

None in speed or format. Streams that are running when a ledger moves to version 4 go on as they were.
