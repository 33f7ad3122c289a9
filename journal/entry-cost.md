# What a transaction costs its entry node

All figures are from one 32-core machine that was busy with other work, at load averages of 40 to 210. So they rank
designs, and say little of what a quiet machine can do.

## The problem

The node that a client hands a transaction to pays for it far more than the other validators do, and the busiest such node
sets the tail. To measure that, four validators ran one ledger, and all of 2,000 payments a second went to one of them. Its cost is its
processor time less the mean of the other three, over 10 s of profile. That includes the early check of the signature.

The roofline is about 15 µs: 8 for a signature in a batch, 5 to parse a transaction and miss the cache for its account, and
2 to await it and copy out its result. In packets it is one each way for a request, and a few for each block.

The first guess was that receipts were the cost. They were 7 µs of 95. Most of the rest was paid for each request, not for each
transaction: system calls, and goroutines waking one another inside HTTP/2. The profiles and the code showed why there were so many:

- Connect writes a message's five bytes of prefix apart, and HTTP/2 flushes after each write, so a request was two packets.
- The server read each frame's header and payload with a system call each, and set three deadlines for a request. Each deadline is a message to the connection's goroutine.
- It sent a window update, in a packet of its own, for every 4 KiB that it read.
- With a gap of 4 ms between requests, each burst of the load left as one transaction and then the rest.

## What each change gained

The builds of one column ran at the same time, each with its own network.

| Build | µs a transaction, three runs | Packets a second, in and out | Bytes sent for a transaction |
| --- | --- | --- | --- |
| Before | 76, 93, 112 | 636 to 718 | 600 |
| Compact receipts, a request in one packet, buffered reads, no deadlines for each message | 67, 74, not run | 390 | 92 to 102 |
| And a gap of 10 ms | 56, 72, not run | 370 | 93 |
| And a gap of 20 ms in its place | 43, 50, 57 | 285 to 309 | 92 to 106 |
| And window updates held for the next write | not run, not run, 58 | 172 | 92 |

The four changes of the second row were not timed apart. The last row gains nothing on loopback, where a packet is cheap.
The gap delays a transaction on a busy stream by 10 ms on average and 20 at most, and a lone one not at all. p99 was 1,087 to
1,175 ms before, and 1,055 to 1,151 with the gap, but for one run at 1,695 ms that was not traced.

So the cost is halved, and is still three to four times the roofline. Of the last profile's 58 µs, 20 are the signature and the checks
before it, which run with cold caches, and about 25 the scheduler and the kernel.

A plain receipt is decoded, spelt in hex and Bech32, and has a whole proof. A compact one is the stored bytes, and a block's share one
proof, so each node of the tree is sent and hashed at most once. The results and their tree were already in memory. `BenchmarkReceipts`
gives, for 2,000 receipts of a block of 10,000, the work between the block's announcement and the last verified receipt:

| Form | Node | Client | Bytes a receipt |
| --- | --- | --- | --- |
| Plain | 17 to 18 ms | 31 to 32 ms | 710 |
| Compact | 0.6 to 0.8 ms | 5 ms | 194 |

Options that were not built:

| Option | Why not |
| --- | --- |
| Hold answers back, and acknowledge many requests in one | The answer is how a client notices a dead node. It would notice later by as much |
| Fewer heartbeats | The same. They go out only after 300 ms of quiet, so the busiest node sends none. On a stream with a transaction a second they are about half of the messages |
| A protocol of Harbor's own for the stream | It would save most of the wake-ups, and pass no proxy |

## A sender under a backlog

At 25,000 transactions a second the generator fell 59 s behind its plan, on less than one core. Half of its time went to the
`Sender`'s review, which ten times a second went through every flight and sorted the late ones, under the one lock. The review now rests
4 µs for each flight. A run at 50,000 then still fell 39 s behind at a load average of 200: the lock is fair, so `Send` got one transaction through
for each 4,096 receipts of another goroutine. With `SendAll` it fell 1.7 s behind, at a load average of about 120. Another run, at 170, fell 28 s
behind: it used 1.4 cores of the 2.9 that it needs, probably because the machine gave it no more.

| Load, with a million accounts | The generator | The ledger |
| --- | --- | --- |
| 13 ledgers at 667 a second, on two threads | 0.9 cores, never 100 ms behind | All saved. This had 52 streams, where a wide run has 1,950 |
| 17,000 a second and 12 ledgers at 67, for 40 s | 1.3 cores, at most 146 ms behind | All saved, p99 1,543 ms with the first seconds |
| The same for 60 s, while the load average rose to 180 | 1.4 cores, up to 4.2 s behind | All saved, p99 20 s. The audit of 1,068,240 receipts took 39 s |
| 50,000 a second | 2.9 cores, of which signing is half | Not sustained. Four runs saved about 35,000, 15,000, 29,000 and 4,000 a second, with waits of many seconds |

The last three rows ran without the engine's rule that sizes blocks by the machine's idle time. With it, a machine that has none saved about 2,500 a second.
Under a backlog an entry node also spent 30% of its time in `mempool.Queue`'s `Take` and `PutBack`, which sort it under the engine's lock.

## Processor time

A flood of pings took honest p99 to about 3 s, and any cheap frame or call could do the same. Goroutines have no priorities, and
Go cannot say what one has used. So work has prices, and waits for its turn before it starts.

| Option | Verdict |
| --- | --- |
| Close a connection that pings too often, as gRPC does | It covers one frame of ten, and the flood connects again |
| Equal turns for all connections | An honest caller on a host with 500 hostile ones gets a five-hundredth |
| The lightest user first, and new transactions earn time | Chosen. Fees and the pool bound what can be earned, and a copy earns nothing |

A read of the connection is the unit, since HTTP/2 makes two for each frame, so no frame has to be parsed. Eight connections got 257,000 pings a second
answered without the throttle, and get 68,000 with it. The first version let newcomers pass everyone, so a crowd that keeps connecting starved an honest
caller's second step. Light callers now go in order. The price is that a newcomer waits a whole round behind a crowd of its own host whose members are all light.

| Honest p99 in ms, under | Before | Three runs after |
| --- | --- | --- |
| Unread pings | 2,671 and about 3,400 | 1,095, 1,551, 1,087 |
| Quiet streams | 1,039 | 3,711, 1,535, 1,959 |
| Unfinished headers | 1,071 | 1,991, 1,367, 1,415 |
| The worst of the other nine | 1,215 | 2,543, 1,423, 1,103 |

The second and third rows are worse than in the earlier run, which had another engine and another hour's neighbours. Whether the throttle is the cause was not traced.
Under unfinished headers, a new caller on the flood's own host took up to 3.8 s. Every such caller was served, in all three runs.

## The honest connection that was closed

A connection that had been idle for a second was the first to be cut off when memory was full, even in favour of the flood that held
all the rest. On an overloaded machine a second passes between two calls. A test that pauses for 1.5 s under quiet streams lost its connection at once.
Idle connections now give way first only when together they hold as much as any other caller.

## The rest of the hostile scenario

One whole run held every bound but those of the two forward steps.

| Step | Honest p99, calm and then attacked |
| --- | --- |
| `follower-forwards` | 1,079 to 1,495 ms at a load average of 210, and 1,071 to 1,047 at 70 |
| `validator-forwards` | 1,063 to 6,047 ms at 170, and 1,063 to 5,759 at 60 |
| The same, with no honest transaction first sent to the attacker's own node | 1,071 to 1,167 ms at 130 |

So the second miss is no noise. The attacker uses a validator's key while that validator's node still takes honest transactions, and those
are the ones that wait. Users of other nodes are within the bound. The step was left as it is, and failed.

It was run once more for release 0.5.0, on four cores, and held. Under 12,512 copies, honest p99 stayed at 1,031 ms, and all 84,133 payments were saved. Which change cured it was not traced.
