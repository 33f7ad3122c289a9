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

The second column is a small devnet whose answers were inflated on the way to the page, as in the browser test. It has
been opened on a real set of 150 with one ledger, but not with 13. There each header would bring a certificate of 100 to 150 signatures, which by
arithmetic is up to 125 KB a second for an open front page.

## Why it verifies nothing

A page that a node serves could be any code, so proofs checked by that page would prove nothing about the node. They would
also be slow: the TypeScript client takes 230 to 280 ms on Node 20 to check 150 signatures, and the front page reads 13
headers a second. The page says whose word it shows.

## Found on the way

The client's test changes, removes or adds each part of a receipt in turn. One change got through: a signer's address in
capitals, which is valid Bech32m for the same bytes. It could not change a receipt's meaning, but the rule is one text for
each receipt, so a set now keeps addresses in their one spelling.

## Saying who is down

With two of four validators dead and every ledger stalled, the front page said "all active". Its only source was attendance,
which is read from blocks. So it was blind in exactly the case that matters: a ledger that has stopped makes no blocks, and
its last forty look healthy.

| Option | Verdict |
| --- | --- |
| The page calls each validator's API | Not built. Addresses are optional, the security policy allows one host, and it would be 1,950 calls a round |
| The page polls `GetAttendance` more often | Not built. It stays blind in a stall, and sends 150 names for each of 13 ledgers |
| The node lists the validators that it has no link to | Not enough. A frozen process keeps its links, and two healthy validators can lack a link to each other |
| The node lists who is absent from blocks, or in a stall who does not answer | Chosen |

The node already counts the blocks in a row that each validator has missed. In a stall it also asks a few validators at a time
for their status, to learn whether it is itself cut off. That alone found only 11 of 14 frozen validators among 40 in half a
minute. So once a block is 4 s late, it asks each validator that has not spoken since, once, and gives it 3 s to answer. One that
freezes later in a long stall is found only when its turn to be asked comes. The page needs no new call, since it reads each
status every 2 s anyway.
The 5 s of blocks is new. It is a time and not a count, because with short blocks a distant validator misses several in a row.

The first version also called a validator down if it had missed one block and been silent for 7 s. Four validators all hear each
other, so every small test passed. On a real set of 150 the page at once announced 17 healthy validators as back: votes there go
through collectors, and most validators never speak to a given node. The second version also
asked that a question had been put, and then flagged 83 as the ledger stalled, most likely because it counted the silence from before the
question. Silence now counts from the first question that is unanswered.

A ledger that resumes counts absences from nothing, so a validator that is still dead drops off the list for a block. The page
calls one back only when three blocks agree. A validator that is jailed for downtime drops off too, so the page checks that it
still has its seat.

Measured in Chromium, from the end of the fault's command to the notice, with one-second blocks, one run each on 3 shared cores:

| Fault | Set | Notice after |
| --- | --- | --- |
| One validator frozen on one ledger | 4 | 7.1 s |
| It resumes | 4 | 5.9 s |
| One killed and one frozen, so that every ledger stalls | 4 | 7.9 s |
| The killed one restarts | 4 | 2.9 s |
| One killed | 150 | 3.9 s |
| It restarts | 150 | 2.9 s |
| 50 frozen, so that the ledger stalls | 150 | 10.1 s |
| All 50 resume | 150 | 16.2 s |

The last row misses the aim of 15 s. All 150 nodes and the browser shared the three cores, and how long the ledger itself took to
resume was not measured. Two runs on earlier builds gave 21.9 s and 6.5 s there. In one run two other validators showed as down
for a moment, which was not traced. Starved as they were, they may really have missed five blocks.

## One row for each movement

The ledger records a movement of funds in one event, and its reason in the next or the one before. Listed as they are, a claim
showed twice. Hiding every movement out of the fee pool would have been simpler, but the pool's own page sees only the movement.
So neighbours are joined when both are there, and before a page is cut, so that no pair lies across two pages.

The order of the two differs by kind, and a payment followed by a delegation of the same amount would join wrongly if it were
guessed. So a table gives the order for each built-in application, and a builder's events are left as they are.

## A name is not a ledger

Links used a ledger's name until it retired. After a takeover under the same name, an old link asked the successor about a saved
payment. Any ledger calls an old id that it never saw "expired", so the page told a payee that the money had not come. Links now
hold ids. A link with a name still works, but "expired" is never taken from a ledger that was only guessed.

The TypeScript client cannot run a query over its proof, as the Go client does. On a node's word, though, a false successor or
currency would make an exchange credit the wrong asset. So the client reads those few entries of state from the proof by their
keys. That ties it to the provider's layout of three collections, which a test on a real takeover holds in place.

For memos it does not parse a block's body, which would need the encoding of packets and evidence too. It asks for the
transactions that matched, 200 to a call, and checks each against its proven id.

## Phones

The first design dropped a table's minor columns at phone width. What it dropped was an event's subject and its transaction's
link, and fixed column widths cut off large heights. The test had only checked that the page was no wider than the screen, which
a table that scrolls inside its card passes. Now a row wraps, each cell carries its label, and the test fails on any cell or
table whose content is wider than its box.

## Who counts as down, and what a page costs

| The ledger | A validator is down if |
| --- | --- |
| Makes blocks | The last 5 s of blocks, and at least two, lack its signature. One block is enough if it also has no link to this host's node |
| Has stopped | It has no link to this host's node, or has not answered that node's request for its status within 3 s |

The page takes this from `node.absent` in each ledger's `GetStatus`. A follower links to only a few validators, so its
explorer says that blocks have stopped but not who is missing. If a node hears from a third of the power or less, the
notice warns that this host may be the one that is cut off.

| An open page asks for | From | Every |
| --- | --- | --- |
| A status | Each ledger's node | 2 s |
| The `overview` and `ledgers` queries | The provider's node | 2 s |
| New headers, without bodies | The node of each ledger that it charts | 2 s |
| Attendance, lists, balances and new activity. A node caches attendance for all viewers | The node of each ledger that it shows | 10 s |

- **Activity** has one row for each movement of funds, with its reason: a claim, a delegation, a sale, a transfer from another
  ledger. A page holds 50 rows, and covers up to 512 blocks.
- **Lost to penalties** gives each loss, the offence, and the stake that the account had behind the offender. It comes from the
  provider's state, so it stays after the blocks are pruned. What was burned before version 3 of the rules is not there;
  `harbor stake slashes` finds that in the blocks.
- **A slash** shows in the activity as one `charged` row for each place that it was taken from, and those figures add up to the
  loss. They are notes, since [only a change of a balance has an amount](bugs/explorer-rows-do-not-add-up.md).
- **Accounts without a key** show by name: the fee pool, the stake pool, launch deposits, the lending pool, fee credit, and `other ledgers`,
  which holds what has been transferred out. One that a builder's application declares shows as its address.

An account's funds on a retired ledger stay on its page, marked as frozen. Once a successor has launched they count on the
successor alone. A retired ledger can be read until a newer one takes its ports, and after that its pages say so.

Its Content-Security-Policy allows no other host and no inline script or style. Memos and names are shown as text.
