# Across three continents

The goal is a p99 of 1.5 s with one-second blocks. A transaction waits up to a second for the next proposal,
so everything else must fit in about 450 ms: reaching the leader, spreading the block, running it twice and
two phases of votes. The round trips are 80, 150 and 200 ms.

The starting design is the tag `baseline`, commit `1f1daad`. On one machine it saved 2,000 tx/s with a p99 of
1,087 ms at 4 validators, and 1,479 ms at 150.

## How it was measured, and what that leaves out

150 separate machines could not be had. The first two steps were timed in emulation: `lab/regions` joins three
network namespaces through a program that delays packets, and `scripts/three-regions.sh` runs a network across
them. TCP's windows and round trips are real. Loss, bandwidth, and a validator's own cores are not.

The first attempt ran 150 validators, for twelve minutes, and measured nothing: one forwarding queue handles about
30,000 packets a second, and the first block took 20 s. It should have been tried once before it was repeated.
The emulated comparisons are therefore at 60 validators of equal stake, one consumer at 2,000 tx/s, three runs of
20 s each in turn, on a shared machine at `76b7641`. With eight queues it later carried 150, at a p99 of 1,567 ms.

From the third step on, the runs are on up to 70 separate virtual machines, whose links are tunnels that use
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

Voters could do the same for about 20 ms more. They would need the block's time, attendance and packets inside the
parcel, which changes the wire and makes all validators upgrade together, so it was not built.

An independent review found two faults in the first version. It judged the lease by the early stamp, where
voters use their clocks. And it fixed attendance 150 ms early, which cut the wait that protects a distant
validator from a downtime ban. In both cases the leader now builds afresh.

Five minutes gave 1,479 ms before those fixes, and 1,575 ms after them and the next step. The second run had another
placement, and its machines lost five times as much time to their hosts. We could not tell which of the three it was.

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
first cause while the second still bound. The two were not tried together, and that is the next thing to try.

The review of `ccd2a5c` found that after a skipped round a background check always missed the block, and that
such checks had no bound across rounds. `816be01` mends both, and was not timed at this rate.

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
- **That one run could play two scenarios.** With `retire_after` at 30 s for the slow consumer, the evidence
  flood's 20 s without relays retired all twelve consumers, as the rules say it must.

## Not known

How 150 validators with a machine each do at full load. Why one ledger of 13 stopped for 5.9 s when 30% of 150
validators froze; several frozen leaders in a row would explain it. Why an evidence flood, or 100,000 withdrawals,
slows ledgers that it does not touch; three validators to a machine leave little to absorb either. [one-machine.md](one-machine.md), [signatures.md](signatures.md) and
[running-blocks.md](running-blocks.md) follow the processor time.
