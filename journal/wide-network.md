# Across three continents

The goal is a p99 of 1.5 s with one-second blocks. A transaction waits up to a second for the next proposal,
so everything else must fit in about 450 ms: reaching the leader, spreading the block, running it twice and
two phases of votes. The round trips are 80, 150 and 200 ms.

The starting design, called the baseline, is commit `1f1daad`. On one machine it saved 2,000 tx/s with a p99 of
1,087 ms at 4 validators, and 1,479 ms at 150.

## How it was measured, and what that leaves out

At first 150 separate machines could not be had. The first two steps were timed in emulation: `internal/lab/regions` joins three
network namespaces through a program that delays packets, and `scripts/three-regions.sh` runs a network across
them. TCP's windows and round trips are real. Loss, bandwidth, and a validator's own cores are not.

The first attempt ran 150 validators, for twelve minutes, and measured nothing: one forwarding queue handles about
30,000 packets a second, and the first block took 20 s. It should have been tried once before it was repeated.
The emulated comparisons are therefore at 60 validators of equal stake, one consumer at 2,000 tx/s, three runs of
20 s each in turn, on a shared machine at `76b7641`. With eight queues it later carried 150, at a p99 of 1,567 ms.

From the third step on, the runs are on up to 70 separate virtual machines, and from the fifth on 150, whose links are tunnels that use
their cores. Each run drew a new placement of stake, which alone moves p99 by 150 ms, so only runs that share a
placement compare.

## First bottleneck: the leader's round trips

Through the leader, each phase crosses the world twice. By arithmetic a leader in the far region needs over
600 ms before any computing.

| Prepares and commits go to | p99, ms | p50, ms | An idle node, ms/s |
| --- | --- | --- | --- |
| The baseline, whole | 1,623, 1,615, 1,631 | 983, 983, 991 | 7, 8, 9 |
| The leader (`collectorCount = 1`) | 1,543, 1,559, 1,551 | 887, 931, 903 | 5, 8, 6 |
| **The leader and seven collectors** | 1,311, 1,351, 1,335 | 767, 807, 799 | 6, 9, 7 |
| Everyone (`collectorCount = 256`) | 1,311, 1,351, 1,319 | 771, 811, 779 | 10, 14, 11 |

Eight collectors give all that votes to everyone do, for 1 ms a second where that costs 5 at this size, and
more at 150. Nobody configures regions: a validator asks the collector with the shortest measured round trip.
The leader-only code is the baseline's; votes to everyone is `76b7641` with that one constant changed.

## Second: the block itself

[block-spreading.md](block-spreading.md) has this step, worth about 65 ms.

## The first two again, on separate machines

150 validators with uneven stake on 27 two-core machines, one consumer at 2,000 tx/s, at `a17cecf` with one constant
changed. The three placements are in the same order in each row. Five or six validators wait for the same two cores,
which magnifies every cost.

| | p99, ms | A loaded node; an idle one, ms/s | Sent, Mbit/s |
| --- | --- | --- | --- |
| **Eight collectors; a parcel in 12 KiB shards** | 1,543, 1,639, 1,575 | 74; 12 | 4.6 |
| Votes to the leader | 1,751, 1,951, 1,703 | 72; 11 | 4.5 |
| Votes to everyone | 3,919, 8,959, 3,151 | 85; 26 | 5.1 |
| The finished block alone | 1,631, 1,663, 1,599 | 72; 12 | 4.0 |
| A parcel in 3 KiB shards | 1,639, 1,911, 1,855 | 77; 12 | 4.6 |
| The baseline | 3,151, 7,359, 1,879 | 86; 12 | 3.9 |

Both choices held. Votes to everyone, which tied in emulation, is by far the worst here, most likely because
every packet now costs a machine's own processor. The parcel's gain shrank to between 24 and 88 ms.

## Third: the machines' cores

All 13 ledgers at 2,000 tx/s on 27 two-core machines fell apart: 0.15 to 0.47 blocks a second, waits of a
minute, and some transactions unsaved when the load ended. Harbor had one core, and the tunnels and the host
took the rest. At 533 tx/s the same machines gave 1,383 ms. We found no way to close that gap, and moved to four cores.

There, a node of four threads spent much of its time waking and parking them. Two threads and 0.5 ms of timer
slack, on 27 machines, two placements:

| | p99, ms | A validator, cores | Idle |
| --- | --- | --- | --- |
| Four threads | 2,607, 1,647 | 1.52, 1.50 | 0.097 |
| **Two, with slack** | 2,175, 1,527 | 1.39, 1.36 | 0.083, with 1 ms |

The audits of those four runs were cut short, and the idle figures are medians over the machines. One thread saved a
tenth of the processor in emulation, and cost 70 ms.

## Fourth: the leader's build

A trace of 43 machines with all 13 ledgers loaded showed the leader building for 25 ms at the median, and on the
provider for 118 ms in one block of ten. A quorum hides a slow voter, but nothing hides the leader. It now runs the parcel while
it waits (`86b447c`). On one placement, before and after, in ms after the block was due, as median and 90th percentile:

| | Built | Prepare certificate | Final | p99 of the wait, on the middle ledger; the worst |
| --- | --- | --- | --- | --- |
| Quill, before | 25, 73 | 259, 340 | 350, 420 | 1,503; 1,591 |
| Quill, after | 8, 27 | 232, 288 | 311, 375 | 1,447; 1,583 |
| Provider, before | 43, 118 | 289, 389 | 379, 479 | |
| Provider, after | 12, 51 | 252, 321 | 339, 407 | |

Voters could do the same, we thought for about 20 ms more. They would need the block's time, attendance and packets inside
the parcel, which changes the wire and makes all validators upgrade together, so it was put off until the sixth step.

An independent review found two faults in the first version. It judged the lease by the early stamp, where
voters use their clocks. And it fixed attendance 150 ms early, which cut the wait that protects a distant
validator from a downtime ban. In both cases the leader now builds afresh.

Five minutes gave 1,479 ms before those fixes, and 1,575 ms after them and the next step. The second run had another
placement, and its machines lost five times as much time to their hosts. We could not tell which of the three it was.

With 150 validators on 64 machines and one loaded consumer, the design so far gave 1,327, 1,383 and 1,495 ms, in
turn with the baseline's 1,503, 1,567 and 1,711. A node took 70 to 73 ms/s against 94 to 96. The baseline was never run at full scale.

## Fifth: the busiest machines, at full scale

Then all of it ran: 150 four-core machines, 1,950 nodes, 26,000 tx/s. These are short runs on one placement, with
the p99 of the best ledger and of the worst:

| | p99, ms | The median validator, cores |
| --- | --- | --- |
| Lightly loaded ledgers | 1,311 to 1,391 | |
| Two thirds of the load, at `22714e2` | 1,375 to 1,399 | 0.87 |
| All of it | 1,455 to 1,575 | 1.19 |
| **The leader checks forwards in batches, and broadcasts to the largest validators first** (`9da4ba4`) | 1,431 to 1,535 | 1.19 |

So distance leaves 100 to 200 ms, and load takes it. The late blocks were those of the largest validators. They lead most
often, a leader handles about 1,000 small messages in its second, and each of those also costs the machine a trip through
its tunnel. The median machine had 2.4 of its 4 cores busy, 1.1 of them for tunnels.

## Sixth: running the block before it is proposed

What was left to win was smaller than the difference between two runs. So each variant below was compared with its
alternative within one run, on the same machines. The figures are ms from when a block was due until it was final, as median and
90th percentile.

| | Without | With |
| --- | --- | --- |
| **Every voter runs the parcel while it waits** (`3185142`) | 332, 435 | 297, 394 |
| The same, on the ledgers of items, which are the dearest to run | 361, 458 | 317, 426 |
| **The leader sends certificates only to those who ask** (`7941833`) | 324, 428 | 305, 404 |

| The parcel leaves this much ahead | 150 ms | **200 ms** | 250 ms |
| --- | --- | --- | --- |
| Final | 307, 408 | 296, 386 | 289, 388 |

A longer lead did nothing until voters ran the parcel. It has a price, since the parcel closes the block to packets: at 250 ms
a stake change took 3.1 to 3.3 s to reach every consumer. Running early costs about 5% more processor time, and it took
version 2 of the peer links. We chose the wait over the core, since the core was out of reach either way.

The two runs of five minutes came after this, on two new placements, and **both were worse than the short runs**: 1,647 and
1,767 ms, at 1.30 and 1.37 cores. `docs/performance.md` at `5d3b21d` has them in full. The first had its two largest
validators in the far region. We also found only afterwards that the machines had no NTP, and that in 75 minutes their clocks
had drifted from within 10 ms to between −113 and +111. A leader proposes by its own clock, so that goes straight into the
wait. For the second we set the clocks, and its median was about 50 ms lower. But one of its machines lost a fifth of its time to its host, and the tail grew.

One core is further off than the wait. Signatures and running blocks are two thirds of a node, and
[signatures.md](signatures.md) and [running-blocks.md](running-blocks.md) say what was tried and turned down.

## When validators fail

With 150 validators on 64 machines, one ledger stopped for 5.9 s when 30% froze. We guessed at several frozen leaders in a row.
The simulator showed otherwise. A leader froze just after its proposal, and its voters waited for a certificate that only it
would send. The slow block then made the next timeout four times as long. Now voters ask other collectors,
patience grows by half at most, and quiet leaders share one wait (`dd9f773`). Over 600 seeds of 40 validators, the longest gap
fell from 6.6 s to 3.1.

At full scale it was still 4.9 s, twice, and 8.8 s in a traced run. The simulator does not charge for processor time, and
that is what ran out. With 70% left, no quorum forms without the largest validator, which now also leads 19% of the blocks.
Its machine was 90% busy, and its host took the rest. We suspected the pulls of missing shards and the extra requests for certificates, but
scaling those changed nothing. The next thing to try is for entry nodes to hold their forwards a little longer, so that a leader gets fewer and larger ones.

Killing the largest validator once left a gap of 4.1 s on the provider. The timing fits a death between the proposal and the
shards, where a round waited out its whole timeout although the leader's links had closed. `ea40fe6` waits a third as long.
A test in the simulator fails without it, and it has not been timed on machines.

In the evidence flood, emulation showed the banned validator's own nodes, now outside the set, fetching each block from a distant peer while
their clients waited. They now use nearby ones (`dd9f773`). At full scale twelve ledgers then stayed within 10%, and one rose by 82%.

We tried to find that rise on one machine. With 10 validators and all 13 ledgers at full load, p99 rose by under 2% in two runs. With 150
validators, 6 consumers and 100 tx/s it went from 1.1 s to 2.9 and 2.8, but only for the 3 s in which the scenario restarts all 150
provider nodes on the same 32 cores. Without the restart it rose by under 1% in three runs. So neither the copies nor the ban cost
anything there. That slowed every ledger at once, where at full scale one stood out, so it does not explain the 82%.

## Still open: 20,000 tx/s

Emulation gave 2.7 s with 7 validators and 1.7 to 2.5 s with 16. On 43 machines, with the other ledgers at 200:

| | p99, ms | p50, ms | Placement |
| --- | --- | --- | --- |
| `86b447c` | 18,687 | 2,015 | First |
| Entry nodes also send to the likely next leader during the current block (`c0a6e38`, removed; not audited) | 27,775 | 4,287 | Second |
| **The leader checks offers on a second thread, and each id once** (`ccd2a5c`) | 3,727 | 1,335 | Third |
| That, with forwards of 128 transactions in place of 1,024 | 4,991 | 1,439 | Third |

The placements differ, so this ranks the last two and only suggests the rest. The long waits were all in the pools
of busy nodes in the far region. Blocks of this size are final after 500 to 800 ms, which leaves two or three round trips
to move a backlog over a connection that has been idle. What misses one block is sent again by its client after
2 s, and the leader was checking every copy on the one thread that also builds. Sending in advance addressed the
first cause while the second still bound. The two had not been tried together.

The review of `ccd2a5c` found that after a skipped round a background check always missed the block, and that
such checks had no bound across rounds. `816be01` mends both.

Two designs for the backlog were then built. In one, a busy node sends to the leader that it expects next, during the votes
(`dd9f773`). In the other it shares its transactions with nearby validators, whose connections carry part of them (`22714e2`).

| p99, ms | 24 validators in emulation, two runs | 150 machines | The same at 13,000 tx/s |
| --- | --- | --- | --- |
| Neither | 4,639, 4,063 | 9,500, in one share of the load | |
| **Sending to the next leader** | 2,143, 3,215 | 12,000; and 6,100 in one share | 1,503 |
| Both | 1,959, 2,007 | 15,200 | |
| Sharing alone | | | 1,503 |

**Emulation misled us.** There sharing won. On machines it turned a few large forwards into many tiny ones, which the
leader checked one at a time. `9da4ba4` batches those, and the rate still did not hold: `673fd71` gave 17 s. The limit is no longer the
backlog but the block, which takes 0.9 to 1.7 s to become final, so that any delay is never made up. Four threads in place of two for Quill's nodes gave 4.0 s, with sharing.
Below that limit the two designs tied, so the smaller stayed, and `673fd71` removed sharing.

## Wrong guesses

- **That TCP's pacing was holding shards back.** The trace shows a body whole about 15 ms after its proposal.
- **That noise would average out.** With other work on the machine, the first comparisons ranked the designs in
  two different orders. Only the runs on a nearly idle machine repeated.
- **That large shards were why 20,000 tx/s missed.** With more validators the shards shrank and the miss grew.
- **That 13 nodes would cost 13 times one node on loopback,** or 0.9 core. That took payments for every ledger, and
  left out what waking a thread costs on a virtual machine.
- **That a shorter block interval shortens the wait.** At 10 ms, the two near regions made five blocks a second
  without the third, which fell behind. Their own p99 was 1.9 s, most likely because a leader has had its turn
  before a distant node's forward arrives. It was not traced.
- **That clocks which agree at the start of a run go on agreeing.**
- **That 150 validators would each be cheaper than 43,** since each leads less often and serves fewer clients. Four loaded
  ledgers on shared machines, scaled to 13, gave 1.06 cores. The real thing took 1.19 to 1.37, as much as with 43.
- **That one run could play two scenarios.** With `retire_after` at 30 s for the slow consumer, the evidence
  flood's 20 s without relays retired all twelve consumers, as the rules say it must.

## Not known

What the wait is on machines with real network cards, kept clocks and cores of their own. Why two ledgers stalled over
20 s after the largest validator was killed, and why one consumer's p99 rose in the evidence flood; it had
already reached 2.3 s once before the flood. [one-machine.md](one-machine.md) follows the processor time further.

## Shards and votes in release 0.4.0

**Forwards.** An entry node knows the leaders of the next heights, and its round trip to each. It sends a transaction to
the first whose block it can still reach, and near the cutoff to the next one too. A busy node gathers transactions for half of the time
that is left before the cutoff, so it sends few messages. When a round is about to be skipped, it sends what it holds to the next leader.
When a prepared block is still not final as the next one's cutoff nears, it sends all that it holds to the next height's leader too, without waiting to learn what that block lacks.

**Shards.** The leader cuts a part into Reed-Solomon shards, of which any three quarters rebuild it, and sends each to one
**helper**, which passes it on to all. Shards have at most 12 KiB, which fits the first window of an idle connection under
CUBIC or BBR, and about 2.7 KB in the last parts. On a slow link, parts and shards are smaller. Helpers are small validators near the leader, so a shard crosses the world once.
A validator remembers which helpers have failed it, and as a leader avoids them. If many have, it doubles the spare shards. In a set
of up to 24, a small part goes whole.

If a region fails, a part may lose more helpers than it can spare. The leader sees that their [paths are broken](../docs/peer-protocol.md#a-way-round-a-cut), and gives their shards to other helpers.

**Votes.** The leader names seven **collectors**, spread evenly from near it to far away. Prepares and commits go to them and to
the leader. Each collector builds the certificates, and a validator asks its nearest two for them. So each of the two votes takes only one
long-distance trip. After 250 to 375 ms without a certificate, or longer on a node that itself runs late, a validator asks the leader, and then one more collector at a time. For the next
six blocks it then asks the leader from the start. Where all helpers are
within 15 ms, the leader collects alone.
