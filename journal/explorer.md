# The explorer is a static page on the public API

## The problem

The explorer has to show 13 ledgers, but each node knows one. It is in every node's binary, and a node's whole idle budget
is about 10 ms of processor a second. So an explorer that nobody has open must cost nothing.

## The choice

The page calls each ledger's node itself, through the same API as any client. The node serves four files, 190 KB in all,
and keeps nothing for them. An index by account or a view gathered on the server would give quicker history, but every
node would pay for it. Neither was built or measured. The price is that an account's events are found by reading blocks,
and that the page depends on the ports' layout.

It polls and does not stream. A page that is hidden or closed then holds nothing open on the node, and a dead node shows as
a failed call within one period.

The API could not answer one question: who is waiting to withdraw. That would have meant reading every block since the
horizon, 21 days of them. The payout queue is already in that order, so the provider got the `withdrawals` query.

## What it costs

These were taken on a shared 32-core machine with a load average of 80 to 180, so they are processor time and rough.

On an idle devnet of 10 validators and 6 ledgers, over 30 s each:

| Front pages open | The provider's node | A consumer's node |
| --- | --- | --- |
| 0 | 5.7 ms/s | 4.0 ms/s |
| 10 | 17.3 ms/s | 11.0 ms/s |

The first version redrew the page for each answer. Each ledger is polled alone, so that a silent node holds up no other,
and at full size that was 16 answers a second, each redrawing 1,950 cells. The screenshots showed nothing wrong; Chromium's
own counters did. Now the polls share one clock, answers within 120 ms make one redraw, the heat map is rebuilt only when
attendance changes, and numbers go through one formatter. The four changes were measured together, over 20 s:

| The browser's main thread | 10 validators, 5 ledgers | 150 validators, 13 ledgers |
| --- | --- | --- |
| A redraw for each answer | 87 ms/s | 591 ms/s |
| In batches | 16 ms/s | 33 ms/s |

The second column is a small devnet whose answers were inflated on the way to the page, as in the browser test. It has not
been opened on a real network of that size. There each header would bring a certificate of 100 to 150 signatures, which by
arithmetic is up to 125 KB a second for an open front page.

## Why it verifies nothing

A page that a node serves could be any code, so proofs checked by that page would prove nothing about the node. They would
also be slow: the TypeScript client takes 230 to 280 ms on Node 20 to check 150 signatures, and the front page reads 13
headers a second. The page says whose word it shows.

## Found on the way

The client's test changes, removes or adds each part of a receipt in turn. One change got through: a signer's address in
capitals, which is valid Bech32m for the same bytes. It could not change a receipt's meaning, but the rule is one text for
each receipt, so a set now keeps addresses in their one spelling.
