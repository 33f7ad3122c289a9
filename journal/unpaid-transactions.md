# Charging for transactions that pay nothing

## The problem

A fee is paid only by a transaction that is saved. One that is accepted and never saved costs its entry node and a leader
a signature each, and every validator one if the leader streams it. Worse, the leader charged that waste to the entry node, and then
ignored the honest transactions that came with it. So one unit a second, from ever new accounts, was enough to slow everyone.

The `hostile` scenario has a step for each way that we knew. Five validators carry 2,000 honest tx/s with a fee of 1, and share three
cores with the load and the flood. Four nodes are each sent 4,000 transactions a second, 320,000 in all. Each figure is one run of 20 s, from
`harbor-lab scenario hostile --seed 1 --only STEP`. Honest p99 in the calm was 1,015 to 1,039 ms.

| Step | Build | Honest p99, ms | Transactions that nodes took | Messages ignored |
| --- | --- | --- | --- | --- |
| `broke-senders` | `0438178` | 10,047 | 320,000 | 11,848 |
| `broke-senders` | Now | 1,039 | 80 | 0 |
| `drained-senders` | `0438178` | 7,743 | 320,020 | 7,224 |
| `drained-senders` | Now | 1,015 | 20,884 | 0 |
| `short-expiries` | `0438178` | 1,039 | 320,000 | 0 |
| `short-expiries` | Now | 1,039 | 0 | 0 |

Our first `drained-senders` did the old build no harm. It sent the emptying payment and the flood at once, and we think that the flood won the race and was paid for.
The step now sends that payment 400 ms earlier. Short expiries at this rate cost only signatures, which these machines had to spare.

## What we chose

**A pool counts pledges.** A transaction pledges its fee and what its operations say they spend. A pool takes a sender's next one only if the balance covers
all of them. Our first rule asked only that the newest one's fee be covered. That fails, because a block may run a sender's transactions in
another order: send many small ones, and last the one that empties the account. Our second rule let an amount above the whole balance pledge all of it. One
such payment in a hundred then kept its sender's others out of each leader's pool, and p99 with 250 ms blocks went from 1,071 to 1,591 ms in the simulator.
It will fail, so it now pledges only its fee. Where nothing is charged nothing is pledged, so a ledger without a fee pays nothing for this.

**The door knows the time of the next block,** and refuses what expires before it. It cannot say `expired`, since a node that is nearer
the leader may hold the same transaction. We considered `pool_full`, but a Go client gives up on that after two nodes, and the user should
get a proven outcome. So there is a new code, on which both clients keep trying until the expiry is proven.

**An entry node leashes its senders once it has passed on waste.** No test at the door is complete. A sender can be emptied through another node,
an operation need not say what it spends, and an expiry can be timed to the millisecond. So the node keeps a count of its own waste, which leaks a
little slower than a leader forgives it. While that is high, a sender has room for 64 transactions, and four times what it has just had saved.
This replaces the timer that looked at a sender's funds after 5 s.

We rejected two other cures without building them. A slow start for every sender at all times would delay each honest batch by three blocks,
and a start generous enough to avoid that still lets through more than a leader forgives. Never charging a member for waste would let a faulty
validator fill leaders' windows for nothing.

**A caller earns time only for what is saved,** and pays for what is dropped. It used to earn on acceptance, so junk bought the time to send more junk.

## A leader's junk

A leader could stream 19 MiB of signed transactions that no block could hold. Everyone checked them, kept them when the round was skipped, and
the next leader streamed them again. A validator now checks at most twice its own recent offer, and keeps only what the next block could hold.

It does not call a larger block invalid. Its own offer may be far below the quorum's, and the leader may never have heard it. It waits for the
quorum's certificate instead, and then needs no signatures. For the same reason a skipped block's leader is no longer charged for its transactions.

In the simulator, with stuffers that hold 30% of the power (`harbor-lab sim exam --seed 1 --validators 13 --adversary stuffer --phases calm:30s`):

| | p99 of the worst region, ms | Signatures for each saved transaction | Runs for each |
| --- | --- | --- | --- |
| No adversary | 1,311 | 1.00 | 1.00 |
| The same validators are mute | 1,591 | 1.00 | 1.00 |
| Stuffers, before | 4,543 | 6.31 | 5.98 |
| Stuffers, now | 1,767 | 2.72 | 1.00 |

So junk adds a ninth to what a silent leader costs. Against the calm it is a third, which misses the goal of a fifth.

## What is still free

- A sender's first burst after a quiet time, before the leash is on. Up to about 5,000 wasted transactions for one leader fit within an entry
  node's savings there. A larger burst that the leader has checked puts the node in debt for a few seconds.
- Two windows of junk in each of a faulty leader's turns.
