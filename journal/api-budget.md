# One budget in bytes for the API

## The problem

The API's limits counted calls: 1,024 submissions, 256 bulk reads, 2,048 connections. Nothing tied them to memory or files.
On release 0.1.0, one host took a node from 24 MiB to 9.6 GB with 256 `Submit` calls of empty transactions. Each 2 MiB
request decoded to a million slices before the limit of 1,024 was looked at. Unfinished bodies gave 640 MiB, and
unread pages of blocks 3 GB. Under a limit of 1,024 files, 1,100 idle connections ended the node within seconds: its
next block could not open its segment.

The counts also failed the other way. Four hosts, or one on loopback, could fill a class with quiet calls and shut out
everyone else.

## The options

| Option | Verdict |
| --- | --- |
| Keep counting calls, with each count set by the worst case | A submission can cost 8 MiB, so 96 MiB would allow 12 at once. Honest load needs hundreds. Rejected on that arithmetic |
| A budget where callers wait, or the newest is refused | Memory is bounded, but whoever comes first and stalls keeps it for 20 s and then asks again. Not built |
| A fixed share for each host | One honest host, such as an exchange, could use a quarter, and four hostile ones all. That is how the counts worked |
| A budget where whoever holds most gives way | Chosen. It costs nothing until it is full, and a flood pushes out itself |

The loser is a whole connection, and not a call. An HTTP/2 call that is stuck behind a full socket cannot be ended
without closing that socket. The same type shares out the connections of the API and of the control port, and the calls that keep
a file open. The peer port already pushed out the greediest handshake, so it only gained the bound of a quarter of the files.

Requests are counted before they are decoded, and read whole before Connect sees them. That is one more copy, and it gives
one place where input is paid for as it arrives.

## What failed on the way

The first version (`a85214e`) paid for every request and answer. Under twelve floods on a real node
it still reached 1.9 GB. Nearly all of that lay in libraries, where no handler sees it.

| Cause | Found by | Fix |
| --- | --- | --- |
| A loser's memory was written off when it was cut off, though it had not left yet | Reasoning from the 1.3 GB under unread pipelines. It was a real gap, but the wrong guess for that figure: 596 MiB remained | A taker waits until the losers have given back |
| When net/http closes an HTTP/2 connection with open calls, it starts the idle timer again after stopping it. The timer keeps all the connection's buffers for 2 minutes | 188 MiB of them in a heap profile, a whole flood later, with 17 goroutines alive | No `IdleTimeout`. The connection has a timer of its own |
| HTTP/2 buffers 1 MiB for a connection faster than a handler reads small messages | 100 MiB in its buffers, with a third of that paid for. Tripling the price for a blocked reader changed nothing (253 to 248 MiB) | Bytes are paid for at the socket until the streams have read them: 116 MiB |
| Connect puts each answer's buffer in a pool, and takes none out unless the codec can append | 194 MiB of dead pages in a profile | A plain call's codec takes one and drops it |
| Connect waits for a stream's next message with a pooled buffer in hand, which may have 4 MiB | Reading | It is called only once a whole message is here |

A smaller HTTP/2 window would have been the simple cure for the third. At 64 KiB and a round trip of 200 ms it allows about 2,200
payments a second on a connection, so it stays at 1 MiB.

Honest load broke the budget once. In a test, 100 connections awaited 1,024 receipts each of one block, and some were cut off.
The first guess was that all of them saw the same memory free and sized their messages by it. That is so, and they now take turns.
But the test still failed: each request of 67 KB stayed charged at 512 KiB for the whole call. Only the decoded copy is charged now.

## Figures

`harbor-lab scenario hostile`: five validators, 2,000 payments a second, on a 32-core machine that was busy with other work.
Each figure is from one run. The floods follow one another on one node, so a figure includes what the last left behind.

| Flood | Peak memory, MiB | Honest p99, ms |
| --- | --- | --- |
| Empty transactions | 106 | 1,215 |
| Empty transactions as JSON | 116 | 1,087 |
| Unfinished bodies | 101 | 1,127 |
| Unfinished messages of pipelines | 121 | 1,143 |
| Unread blocks | 170 | 1,039 |
| Unread events | 154 | 1,031 |
| Unread pipelines | 151 | 1,031 |
| Quiet pipelines among large requests | 140 | 1,047 |
| Made-up ids | 124 | 1,031 |
| Quiet streams | 125 | 1,039 |
| Unfinished headers | 169 | 1,071 |
| Unread pings | 167 | 2,671 |
| Idle connections, under 1,024 files, on another node | 79 | 1,047 |

Every honest caller on the flood's own host was served at the first try. The server's test of the same floods stops at 160 MiB
of live memory. The old code fails it under ten of the twelve, all but made-up ids and unread pings.

A receipt over a pipeline took 234 to 255 µs before and 233 to 274 µs after, which is within that machine's noise. It makes 108 allocations
where it made 87, both ends together. A ledger at 50,000 transactions a second was not run. By arithmetic, a quarter of that
load for two seconds is 6 MiB of awaited ids at an entry node.

## What it does not do

- It did not bound processor time, which [a throttle now does](entry-cost.md#processor-time). With 500 connections that send only pings, the honest load's p99 rose from 1.05 s to 2.7 s, and in another run to 3.4 s. In those two runs no other flood took it past 1.4 s.
- Within one host, many connections that are each small and busy can crowd out a larger one. Other hosts do not notice.
- One later run, on the pipelined engine and with a load average of 154 on 32 cores, peaked at 212 MiB but had an honest caller's
  connection closed between two calls, under quiet streams from its own host. The suspect was the rule that a connection which has been
  idle for a second goes first, and [that has been changed](entry-cost.md#the-honest-connection-that-was-closed).
- On two busy cores, `idle-connections` once closed an honest connection before it had written its request: a burst of 256 newcomers
  replaced every idle one. A full listener now takes 250 ms to turn over, and 0 of 6 runs failed where 2 of 6 had. The price is that such a flood also delays other hosts in the
  kernel's queue: by arithmetic, up to 0.5 s for a queue of 4,096, or 4 s under a limit of 1,024 files.
- The kernel's socket buffers are not counted.

## The other hostile steps on the old code

These are the figures of `4de309e`, which has the engine and client of release 0.1.0.

| Step | Result |
| --- | --- |
| `idle-connections` | The node ended with "too many open files" |
| `follower-forwards` | 4,384 copies in 20 s took honest p99 from 1,359 to 7,903 ms |
| `validator-forwards` | 7,016 copies took it from 1,119 to 1,623 ms. A run on the same engine, a few commits later, gave 1,055 to 8,959 ms |
| `parked-after` | Each node took about 32,400, and p99 went from 1,207 to 3,743 ms. The other user's `after` was not refused, so that half of the step does not tell old from new |
| `chain-outage` | 3,060 of 36,000 were saved, and the rest expired |
| `no-peers` | `/readyz` still passed after 10 s, and all six calls answered as if the node were current |

## The accept loop must not wait

One host with 2,500 half-sent requests a node shut out every new caller. The loop that accepts waited for each connection's memory, and
every taker waited until no debt at all was left, which under a flood never happens. The system's queue filled, and nobody is told apart there.

Four validators shared three cores with that flood for 17 s. Each row is one run. A call is one try of at most 3 s on a new connection.
The user is the Go client, on the flood's host, at 20 payments a second.

| Design | Calls from another host | Calls from the flood's host | The user's payments | Their p99 |
| --- | --- | --- | --- | --- |
| `0438178` | 0 of 58 | 0 of 57 | 0 of 231 | |
| Each connection waits by itself, and takers are served in order | 62 of 62 | 48 of 63 | 99 of 234 | 13.6 s |
| The same, and small holders give way by age | 59 of 59 | 50 of 59 | 193 of 232 | 8.1 s |
| **A line for each host, eight at once** | 57 of 57 | 29 of 58 | 225 of 225 | 2.2 s |

The wrong guess was that the waiting did only harm. It had also kept the crowd out. With 2,000 connections inside, memory was shared so thinly that an
honest call held most and was cut off. Ranking small holders by age broke the test with unfinished headers. A line for each host keeps the crowd out
and delays no other host. A log of who was cut off then showed that time in the line counted as the caller's own stall. After that one run in 17 still
failed, and was not traced. We took it that a burst came in faster than its requests were read, and raised a connection's price from 250 µs to 1 ms. None of nine runs failed then.

A caller that shares its address with more connections than the node has places cannot be told from them, so its first try may fail.
That is why the flood in the tests has 2,000 connections, and not 2,500.

## The fine points in release 0.4.0

A node has 96 MiB for all its callers. That is room for about 1,000 connections with a stream each, or for one caller with 300,000 transactions in flight.
At 2,000 transactions a second its process stays under 300 MiB whatever callers do, unless its state or its blocks are very large.

One caller may use all of that while nobody else needs it. When memory or connections run out, the host that holds the most gives way. The node closes one of its
connections, and prefers one that is stuck or idle. If that connection is the one asking for more, it gets `resource_exhausted` or `pool_full`, and a new one gets a 503.

A host is an IPv4 address or an IPv6 /64. **Callers behind one proxy count as one host, so a proxy must limit its clients itself.** Loopback may hold a quarter of each limit
before it counts, so that no crowd shuts out the validator's relay. A host that opens more connections than the node has places finds some closed unanswered.

Consensus comes before callers, who together get half of the node's cores and two at most. When they want more they wait, and the host that has lately used least goes first.
A saved transaction earns its connection extra time, and one that leaves the pool unsaved costs it time. Receipts never wait.

A host takes turns with the others, and a connection with its host's others, for two workers that read blocks or state. Relays have two more, and so have calls that read old receipts. A message has at most 4,096 outcomes, and an error's text 1 KiB. Eight scrapes of `/metrics` run at once.

A node refuses a transaction with `pool_full` for these causes:

| Cause | When it passes |
| --- | --- |
| The next blocks are full, or the sender has its share of the node's room | As blocks are saved |
| The transaction might expire before its turn comes. On a full ledger it needs about 10 s of life | As blocks are saved, or if you sign it with a later expiry |
| There is a fee, and the sender's balance does not cover the fees and amounts of all its transactions that wait at this node | When those are saved. A payment above the whole balance counts only for its fee, and is saved as failed |
| Hundreds of this node's transactions have lately left its pool unsaved, so it limits each sender to 64, plus four times as many as that sender had in the last block | Within 120 blocks. A sender whose transactions are saved has room for 5,000 after three blocks |
| The call awaits too many outcomes | As they arrive |

Set `backlog` on a `Watch` or `Pipeline` request whose transactions are already late, as the Go client does after 2 s. Fresh transactions then go first, so your backlog does not delay everyone.
You gain too: a node keeps some room for the backlog alone, and a block gives it at least an eighth as much as fresh transactions take.
