# Costs in the simulator

On 150 machines with 13 ledgers, a region with 23% of the power came back from a cut of 20 s, and the other
regions' users waited 13.8 s. Such a run costs 130 core-hours. The simulator could not show the stall, since
computing took no time in it. The aim was to get the stall in minutes, on one core, before changing the engine.

## The model

**Charge counts, not stages.** The engine was about to be rewritten, so the simulator charges only for what it can see
from outside: messages, bytes, flushes, and the five counters of `trace.Work`. Timing the real calls would need no
counters, but a seed would no longer fix a run. I did not build that.

**Effects wait for the work before them.** A call runs at once and whole, so its cost is known only afterwards. The
meter is read at each send, job and final block, and that effect happens once the machine has served the work so far.
A vote that follows a block's execution thus leaves late, and a shard passed on before it does not. Within a call the
node's clock runs ahead by the charge so far.

**Cores and the uplink are shared equally** among the calls, jobs and connections that want them. A single queue for the
uplink would put a shard behind a whole block that another peer is fetching, which TCP does not do. A loop takes its links
in turn, one message each, as the readers of a real node do.

**Fifteen validators stand for 150.** Fifteen with the devnet's uneven stake would give v0 23% and, in the far placement,
region C over a third. So the eight largest keep their true shares, and the others are merged within their regions.
Costs that grow with the number of peers are multiplied by ten, and an entry node's are divided by ten.

| Price | Value | From |
| --- | --- | --- |
| A signature in a batch | 13.5 µs | Measured: 12 to 15 |
| A batch | 25 µs | Estimated from a lone signature costing three times as much |
| Parsing a payment | 1.9 µs | Measured on live nodes |
| Running one | 18.65 µs | Measured: execution 12.7, replay guard 0.65, results 0.9, allocation 1.4, logs 2.1, snapshots 0.9 |
| Taking one from a client | 90 µs | Measured |
| A byte, at each end | 36 ns | The kernel and tunnels took 1.0 core for 10,950 packets a second each way, so 45 µs for 1,448 bytes. TLS and hashes took 2.6 µs for each payment's 568 bytes |
| A message, at each end | 35 µs | Derived: half a packet, and a share of the scheduler's 5.6 µs a payment |
| A call or job | 2 µs | A guess |
| A flush | 1 ms, without a core | Rounded up from the 0.5 to 0.8 ms in [block-log.md](block-log.md) |

The prices were set once from these figures, and not tuned to the results below.

## Against the real exam

The real figures are of `5d3b21d` on four cores. The simulated ones are of the same engine with its counters, just after `23643a6`,
from `harbor-lab sim exam --seed 1 --ledgers 13 --cores N`. Each is the p99 in ms on the worst ledger, in the
worst region that can reach a quorum; for C's return, in A and B.

| Phase | Real | Simulated, 4 cores | 3 cores |
| --- | --- | --- | --- |
| Calm | 1,423 | 1,407 | 1,407 |
| v0 is cut off | 2,671 | 3,215 | 3,263 |
| It returns | 1,743 | 1,463 | 1,471 |
| 30% freeze | 2,767 | 3,167 | 3,711 |
| They thaw | 2,063 | 1,855 | 3,599 |
| C is cut off | 2,671 | 2,543 | 2,479 |
| **C returns** | **13,759** | **7,967** | **13,439** |
| The longest gap then | 12.8 s | 7.9 s | 8.2 s |
| C's users are back under 2 s after | 26 s | 12 s | 23 s |
| A calm machine's cores, median and most | 2.26, 3.20 | 1.88, 1.93 | 1.87, 1.92 |
| Calm traffic, Mbit/s | 59 | 49 | 49 |

A simulated machine is less busy than a real one, and the large validators have no extra load, since with 15 none is
small. Three simulated cores are 62% busy, which lies between the real median and the busiest.

## The stall

At `a3a4340`, with `--ledgers 13 --phases region-cut,region-return`, for users in A and B after the return:

| Cores | Seed | Worst p99, ms | Longest gap, s | Largest block |
| --- | --- | --- | --- | --- |
| 3 | 1 | 14,719 | 13.7 | 22,640 |
| 3 | 2 | 14,079 | 13.4 | 27,520 |
| 3 | 3 | 13,375 | 7.7 | 17,240 |
| 4 | 1 | 12,671 | 9.9 | 22,440 |
| 4 | 2 | 5,183 | 5.0 | 17,800 |
| 4 | 3 | 5,503 | 4.9 | 16,360 |

So three cores reproduce it on every seed tried, and four on some. One run takes 100 s. With one ledger there is no stall:
1,463 ms, against 3,119 on real machines of one core (the simulated ones had four).

Over the phase a validator checks each signature only 1.08 times and runs each transaction 1.14 times. Repeated work is
thus a small part of the whole, beside the backlog and the blocks that C must catch up on.

## Adversaries

With one ledger and 30% of the power cheating, at `a3a4340` (the first two at `23643a6`), seed 1. The p99 is that of the worst region in
the last 30 s: from 60 to 90 s for the first two, and from 30 to 60 s for the others.

| Adversary | p99, ms | |
| --- | --- | --- |
| Late leader | 6,719 | It grows: 3,951, then 5,055. Each late block lengthens the timeout, and the next is later still |
| Repeater | 2,063 | 21 signatures are checked for each saved transaction, and a validator uses 1.0 core in place of 0.16 |
| Withholder | 26,751 | 8,095 in region A |
| Thief, falsifier, attendance censor, twins | 4,015 to 4,287 | |
| Time liar | 2,431 | |
| Equivocator | 1,959 | |
| Mute, garbage sender, bad sync peer, snapshot dangler | 1,375 to 1,503 | |

The late leader knows no message kind and no timeout. It multiplies its delay by 1.5 after a turn that gave a block, and
by two thirds after a skip, so it will find the limit of any engine.

## What went wrong, and what is left

- The first report charged region C a wait of 21 s in the thaw. Those transactions were sent in its last second and caught
  by the cut. What a fault catches under way now counts toward the fault.
- Thirteen ledgers took 12 GB for 60 simulated seconds, much of it padding in 195 block logs. The simulated disk now
  keeps no page of zeros, and the whole 180 s take 7 GB.
- A larger `--scale` gains little: in a profile, hashing and copying the padding cost about as much as the signatures. A scale of
  10 gave the same calm waits as 40, within 10 ms, and so did 30 validators within 50 ms.
- Half of all background jobs in a random run used to take up to 2 s. An engine that verifies, runs and flushes in jobs
  would never keep a lease, so that is now a fault of its own, and otherwise 3% of jobs during the storm. All 31 planted bugs are still caught.
- The engine of `5d3b21d` checks a block's remainder on several cores within one call, and is charged as if on one. It also has thresholds
  that count transactions, which the scale distorts.
- A relay's reads, the checks of its packets, and snapshots beyond their share of each transaction are free.

## The prices of release 0.1

The prices above were replaced along with [the random exam](random-exam.md). A released node takes 57 ms a second at 2,000 tx/s and 20 at 200,
so 20 µs a payment. That was shared out by its profile.

| Price | Value | From |
| --- | --- | --- |
| A signature in a batch | 6 µs | Signatures are 21% of 57 ms, for 2,000 payments |
| Parsing and running a payment | 1 and 9 µs | The rest, after the kernel's 4 µs |
| A byte within one machine | 8 ns | Those 4 µs, for about three times a payment's 143 bytes. Between machines it stays at 36 |
| Taking a payment from a client | 20 µs | Fitted: seven validators on two cores hold 12,000 tx/s, which leaves 27 µs after their 20 each |

## Links and users in release 0.4.0

Links meet a cut as TCP does. What is sent waits, and is tried again at gaps that double. A cut in one direction also stops the other
within a round trip and 200 ms, for want of acknowledgements. A link ends 4 to 6 s after the first byte that was not acknowledged, so
one that carries nothing outlives its cut. With `--link-timeout 1m` every link survives.

Each region's users send a third of the load to its honest validators, without waiting for receipts. They choose nodes with
weights 1, 1/2, 1/3 and so on, as `harbor-lab load` does, or alike with `--even-entries`. From there they act as the Go client:

| When a node | Its users |
| --- | --- |
| Says that it is not current, resets its connection, is silent for half a second, trails by two blocks and 1.5 s, or says that it is stranded | Move all that waits there to other nodes |
| Has held a transaction for 2 to 3 s and three blocks, and brings no receipts of older ones | Send a copy elsewhere |
| Refuses a transaction | Try another node at once, and then again every 0.25 to 1.5 s until it expires after a minute. With `--impatient` they give up at the second refusal |

### What is charged

A validator's nodes share its `--cores`, its `--uplink` and its disk. Each call into an engine and each background job
is charged for the messages and bytes that it sends and receives, the signatures that it checks, the transactions
that it parses and runs, and its flushes. A node takes no further event until its call is served, and a message
leaves only after the work before it. Jobs run beside the calls, on at most one core each. The prices are
in `internal/lab/sim/costs.go`, and the engine counts its work in `trace.Work`. Work that it does not count is free.
Machines differ, and `--message-cost` raises the price that matters most for short blocks.
