# Why a calm quick ledger gave way

Among 50 validators, [early votes](early-votes.md) first gave a p99 of 399 to 421 ms, and later code 751 to 1,287. Each of the later runs had a turn with hardly a quick block.
**There were two causes, and both struck only leaders in the far region, C.** To find them, a throwaway build logged each leader's reason for giving way, and each trial of an uplink.

Real runs are of `PLACEMENT=8 BLOCK_GAP=70ms scripts/three-regions.sh bin N uneven 2000 20`, on 32 AMD EPYC cores of family 25, without AVX-512.

| 50 validators, one run each | p50, ms | p99, ms | Turns of C's leaders cut short by the window | By slow blocks |
| --- | --- | --- | --- | --- |
| Before | 287 | 975 | 2 | 1 |
| Before | 293 | 1,031 | 2 | 3 |
| With the first cure | 283 | 1,175 | 0 | 2 |
| With both | 283 | 417 | 0 | 0 |

## TCP passed for a slow uplink

A validator that has just started times its uplink with 24 KiB of padding for each of up to twelve peers. An idle connection takes only 14 KB at once, and BBR paces what follows by the round trip.
So the answers were 44 ms late from 80 ms away, and 84 ms late from 150. On links without any limit, validators in B came to believe in 2.7 MB/s, and those in C in 1.2.

A leader in C then had a window of 480 to 570 KB. A turn of 2,000 payments has 280 KB, and a leader makes no quick blocks once it has filled half of its window.
Other ledgers soon correct the guess with real shards. A quick block's shards go only through its leader's neighbours, so C seldom has any.

Now all linked validators share the same padding, as they would a shard. Among 50, 122 of 139 first trials over a long link had set a limit, and now none of 120 does.
A set of under about 25 still puts more than one window on each connection. There, every validator soon leads or helps.
Halving the padding, or allowing each answer a second round trip, would have hidden links that are really slow. Neither was tried.

The simulator did not show this.

## Distance passed for load

A node times a block from its outline to its save. Seen from C, that is 95 ms if the leader is in A, since the outline and the votes have the same way to come.
If the leader is in C too, the outline comes at once, and the same block takes 165 ms. The rule of three slow blocks left out a node's own blocks for that reason, but not its neighbours'.
So a leader in C that followed another gave way. The older median did the same once three of five turns were C's.

A node now takes the **detour** off each time: its round trip to a quorum, less that quorum's width, less its round trip to the leader. That is only a bound, so it never makes a block count as quicker than the median.
Among ten simulated validators with three in C, the worst region's p99 went from 1,292 to 499 ms. The usual exam had missed it, and is unchanged.

## Between four blocks a second and one

The gap widened smoothly up to 300 ms, and then the ledger fell to one block a second. A leader that has room for two blocks but not three now ends one halfway through its turn.

This is the worst region's p99 in ms, in `harbor-lab sim exam --cores 1 --impatient`. The limits on cores are at 300 tx/s, and the other work at 2,000.
The first three columns have the range of 6 seeds, and the last two the median and the worst of 16.

| | Other work, 3 | 0.17 cores | 0.14 cores | 0.12 cores | 0.1 cores |
| --- | --- | --- | --- | --- | --- |
| No quick blocks | 1,391 to 1,479 | 1,237 to 1,490 | 1,338 to 1,499 | 1,523 and 1,909 | 1,702 and 1,927 |
| Before | 1,271 to 1,415 | 1,171 to 1,559 | 1,304 to 1,562 | 1,537 and 1,777 | 1,766 and 3,126 |
| The two cures above | 1,351 to 1,431 | 1,197 to 1,356 | 1,353 to 1,739 | | |
| And a block halfway | 943 to 1,095 | 930 to 1,210 | 1,277 to 1,601 | 1,567 and 1,740 | 1,739 and 2,807 |
| **And the shorter silence, below** | 943 to 1,095 | | 1,177 to 1,494 | 1,526 and 1,772 | **1,827 and 2,999** |
| That, with a gap of twice the work | 683 to 827 | 725 to 1,173 | 1,068 to 1,478 | 1,695 and 2,502 | 1,984 and 4,856 |

So on the fullest machines a quick ledger is still about 7% worse than one without the term. That one's worst seed was 2,672 ms with the new padding, so the worst seeds say little.

A gap of twice the work, in place of three times, is better until machines are really full. Among 150 real validators it gave 461 and 859 ms, against 535 and 1,263, in one run each.
It was not taken, since it is clearly worse than one-second blocks once they are. Letting the ordinary gap grow to 500 ms made 2.4 blocks a second on 0.14 cores, which leaves such a machine no time for anything else.

## A frozen leader

Validators gave a leader a round trip, a beat of 250 ms and their patience, all from when they entered a height. That is right for a turn's first height.
Within a turn, an honest leader speaks a beat after its last word, whatever the height. So the beat now runs from its last outline, and the patience is unchanged.

The two cures had moved one seed of the simulator's test for a frozen leader to 1,105 ms, over its limit of 1,100. Its ten seeds went from 561 to 1,105 ms to 492 to 864 with this change alone.
With 2% of packets lost, twelve seeds skipped no round, before or after.

## The goals

These are three runs in turn with release 0.3.0, among 50 validators, with all four changes. Every transaction was saved, and every audit passed. The host withheld at most 24 core-seconds from a round of runs.

| 50 validators | Goal | Release 0.3.0 | Quick blocks |
| --- | --- | --- | --- |
| Calm: p50, ms | 300 | 731, 711, 715 | 283, 283, 271 |
| Calm: p99, ms | 450 | 1,287, 1,255, 1,263 | 405, 411, 411 |
| The 12 s after the largest freezes: p99, ms | 1,100 | 1,431, 1,415, 1,415 | 911, 951, 963 |
| Cores a node | 0.16 | 0.057 to 0.064 | 0.132 to 0.136 |
| Cores of its supervisor, with the signer | | 0.003 to 0.004 | 0.040 to 0.041 |
| Cores of an idle node, in one run | As before | 0.008 | 0.010 |
| Cores of its supervisor then | | 0.003 | 0.008 |

On the quick ledger the validator froze while it led (`LEADING=1 FAULT="STOP 0"`). Without the shorter silence, two such runs gave 1,207 and 1,215 ms.
The goal for cores holds for the node alone. With its signer it is missed, at 0.17 to 0.18.

A profile of 30 validators on a busy machine with AVX-512 showed no one cost to remove. Checking signatures took 21% of their processes' time, serving clients 10%, peers' messages 10%, running blocks 9%,
Go's scheduler and monitor 14%, and the signer 6%. Of all that, 29% was in the kernel.

## Larger sets, and CometBFT

**The goal was set for 150 validators, and there it is missed. Of 50, 100 and 150 on one machine, only 50 meet it.** These runs had `WARM_UP=20` and `30`, since round trips that are measured
while so many nodes start are far too long. The first run of each row is from before the shorter silence.

| Validators | p50, ms | p99, ms | Blocks a second | Cores a node | Cores of the machine |
| --- | --- | --- | --- | --- | --- |
| 100 | 305, 321, 303 | 489, 775, 479 | 9.3 to 10.7 | 0.12 to 0.13 | 19 |
| 150 | 535, 531, 555 | 1,263, 1,103, 1,479 | 3.5 to 3.7 | 0.08 to 0.09 | 19 to 20 |

All nodes work at the same moments, so among 150 a block takes 150 to 280 ms where distance explains 80. Leaders are right to widen the gap, and the cures gain nothing there.
With 18 s of warm-up, on a host that withheld 82 and 194 core-seconds, 150 had a p99 of 2,623 ms before the two cures and 3,839 after. Never giving way gave 9,407, while it withheld 457.
`GOGC=200` gave 291 and 463 ms among 100, and 515 and 1,159 among 150, for over 20 MiB more a node. Those are single runs, and it was not taken.
One start of 150 with `GOMAXPROCS=1` showed no block of the consumer in 48 s. That was not traced.

Release 0.3.0 and the freeze were not run again among 150, and nothing was on separate machines. Both causes would strike there too, but it is not shown that they explain [the wide exam's](wide-exam.md) waits.

CometBFT 0.40.1 ran in the same regions, with 50 equal validators at 2,000 tx/s for 12 s, and no wait after a commit. At 0.42 cores a node, 100 would not fit.
Its wait ends at the entry node's commit, without a client or a receipt. Each row is one run, so its best setting may be another.

| Peers | Gossip sleep, reaping and flush, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 6 | 5, 20, 5 | 581 | 893 |
| 10 | 10, 50, 10 | 684 | 1,032 |
