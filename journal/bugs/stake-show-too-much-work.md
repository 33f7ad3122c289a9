# An account with about 2,500 withdrawals could not read its stake

Found by an independent tester (a model), in the area of the core.

## How it showed

With 498 withdrawals from each of five validators, every node answered the first page of the query `stake` with `too_much_work`.

## The cause

A page holds up to about 3,000 withdrawals. The forecast for each read its page of 64 blocks twice, at 4 or 5 units a time, and a query has 20,000. Under version 4 of the rules it also
read one for each consumer and each earlier vote on settings, so after a vote far fewer withdrawals were enough.

## The fix

A forecast remembers the pages of blocks that it has read. At worst each withdrawal has a page of its own, which is about 15,000 units. The query `withdrawals` shares the forecast.

Shorter pages were suggested. But a client runs the query again over the node's proof, so one of the last release would then find keys missing, for accounts that it can read today. With the memory
the answer and the keys that are read stay the same, and no version of the rules is needed.

## Tests

`TestAnAccountWithThousandsOfWithdrawalsCanReadThemAll` fails without the fix. The worst case, with a page of blocks for each withdrawal, is calculated and not tested.

## The cost

A client of the last release still runs out of work on the accounts on which it did before, since it runs its own copy of the query.
