# Across three continents

The goal is a p99 of 1.5 s with one-second blocks. A transaction waits up to a second for the next proposal,
so everything else must fit in about 450 ms: reaching the leader, spreading the block, running it twice and
two phases of votes. The round trips are 80, 150 and 200 ms.

The starting design is the tag `baseline`, commit `1f1daad`. On one machine it saved 2,000 tx/s with a p99 of
1,087 ms at 4 validators, and 1,479 ms at 150.

## How it was measured, and what that leaves out

150 separate machines could not be had. So `lab/regions` joins three network namespaces through a program
that delays packets, and `scripts/three-regions.sh` runs a network across them. TCP's windows and round trips
are real. Loss, bandwidth, and a validator's own two cores are not.

The first attempt ran 150 validators, for twelve minutes, and measured nothing: the one forwarding program
handles about 30,000 packets a second from a region, and the first block took 20 s. It should have been tried
once before it was repeated. All comparisons are therefore at 60 validators of equal stake, one consumer at
2,000 tx/s, three runs of 20 s each in turn, on a shared machine at `76b7641`. Processor time drifted by half
between runs, so only neighbours in a run compare.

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

## Where the time goes now

A trace of 45 validators, in ms after the proposal was due, as medians at the receivers:

| Leader's region; receiver's | Built | Body whole | Prepare signed | Prepare certificate | Final |
| --- | --- | --- | --- | --- | --- |
| Largest; same | 15 | 49 | 66 | 146 | 179 |
| Largest; far | | 115 | 132 | 197 | 230 |
| Far; largest | | 103 | 126 | 198 | 236 |
| Far; same | 9 | 187 | 200 | 248 | 292 |

That is within about 60 ms of what the distances allow, so little is left but the second itself.

## Wrong guesses

- **That TCP's pacing was holding shards back.** The trace shows a body whole about 15 ms after its proposal.
- **That noise would average out.** With other work on the machine, the first comparisons ranked the designs in
  two different orders. Only the runs on a nearly idle machine repeated.
- **That one ledger at 20,000 tx/s would fit 2.5 s.** With 7 validators it took 2.7 s. The likely cause is that
  six relayers make shards of hundreds of kilobytes, which wait for TCP windows; that was not traced.

## Not known

Whether 150 validators with two cores each keep this pace on 13 ledgers. Thirteen loaded nodes took 1.9 cores
in a set of 7, where one node in a set of 150 suggests 0.9, and on machines that also carry their own traffic, waiting for a core may well be the next
bottleneck. [one-machine.md](one-machine.md), [signatures.md](signatures.md) and
[running-blocks.md](running-blocks.md) follow the processor time.
