# One call for each transaction

Figures are from an Intel Xeon (Emerald Rapids), with Go's client over HTTP/2 on loopback.

## The problem

A phone makes one `Submit` and waits for its receipt. Four nodes broke at 12,000 such calls a second. A call is priced at 48 KiB, so the API's 96 MiB held under 2,000.
When that was full, the node closed the connection that held most, and its callers never heard that their payments had been saved.

## Seats

| Option | Verdict |
| --- | --- |
| A larger budget | 30,000 callers need 1.5 GB by price, which any flood could then take from each of 13 nodes |
| A budget that grows with the pool | A flood could use the growth, and waiting callers would still be pushed out by each other |
| **A call that has pooled a transaction leaves the budget for a seat** | Chosen. The pool has been fair among those calls, and each pays a fee. Copies and parked transactions get none. If no seat is free, the call stays in the budget |

Seats take an eighth of the spare memory by price. That alone was not enough: while a block's receipts leave, new calls queue for 100 ms or more, and 2,000 of them fill the budget.
So a pooled transaction earns its connection two tickets, with which later calls are seated at once and pass the queues.

A block wakes all its callers together. Each now yields once, eight at a time, so that a vote does not stand behind thousands of answers. That was reasoned, and not timed alone.

## Nobody loses an answer

| Option | Verdict |
| --- | --- |
| Never close a connection that is owed an answer | Eight connections with one waiting payment each could hold the whole budget for good |
| End only its other calls | A call that is stuck behind a full socket cannot be ended alone |
| **Answer first, and then close** | Chosen. The connection gets nothing more from any budget. Its waiting calls answer at once, without receipts, and it has a second to read them |

`Submit` pays for its answer before it hands anything in. Before the budget is full, further calls of a busy connection are refused with a reason, so honest overload seldom closes one.
In an overload, 1,500 calls that had ended in an error were looked up afterwards, and none had been taken. Past 256 refusals at once, a call is reset without a reason.

## What a call costs

| Build | µs a call at the entry node |
| --- | --- |
| Seats, and shared batches of signatures | 255 to 270 |
| And screening in the group, which keeps a caller's stack small; no flush before the stream's end | 230 |
| Go's own client, for comparison | 125 |

Tickets that pass the queues showed no gain beyond the noise. Signatures are 8 µs of it. About half is `net/http` itself, in goroutines that hand frames to each other across cores, and its scheduler
looks at each of a connection's 256 streams for every frame. We had guessed that memory was the whole problem. It was also threads: a node's followed only its blocks' work, so it had two, and saved 5,700 a second.

## At the goal's size

Three validators had eight cores each of a quiet AMD EPYC, and the load eight more. It rose to 20,000 calls a second at one node in 5 s, and the last 6 s of 13 count. The builds ran in turn.

| Three runs | Saved a second | p99, ms | The entry node's cores |
| --- | --- | --- | --- |
| 0.5.0 | 1,432; 1,001; 1,361 | Endless | 1.6 to 1.9 |
| `4c1b22d1` | **11,631**; 19,984; 20,004 | **Endless**; 1,255; 1,166 | 6.1; 4.0; 4.1 |

So the goal holds in two runs of three, and for seconds, not a minute. The first run collapsed, and was not traced. Its host stole 0.2 cores, and both the node and the load used half as much again.
A refused call still costs most of what an accepted one does, which may keep an overload going.

HTTP/1 needs a connection for each waiting caller, and a node has 2,048. That has not changed.
