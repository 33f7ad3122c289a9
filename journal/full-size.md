# The new engine at full size

The goal is for 150 validators in three regions, with 13 ledgers at 2,000 tx/s: a p99 of 1.35 s when calm and 2 s through any minority's
failure or return, on 0.6 of a core. [The first engine](wide-network.md) gave 1.42 to 1.77 s, 13.8 s at a region's return, and 1.28 cores.
These are the runs of [the wide exam](wide-exam.md) on the engine that [streams its blocks](streaming-blocks.md) and [bounds its recovery](bounded-recovery.md).
Each is one run. Every transaction was saved and every audit passed.

## Quill alone, on one-core machines

These cost a quarter of the full size, and show the protocol without the crowding. They are of `736432b`.

| | `5d3b21d`, near | Goal | Near | Far | Near, under CUBIC |
| --- | --- | --- | --- | --- | --- |
| Calm p99, ms | 1,479 | 1,330 | 1,327 | **1,335** | 1,319 |
| Stamp to final, median | 312 | 200 | 172 | **201** | 162 |
| The worst phase but a region's return | | 1,800 | 1,471 | 1,551 | 1,367 (loss and the cut only) |
| A region's return | 3,119 | 1,800 | **1,807** | 1,719 | 1,263 |
| Longest gap, s | 2.6 | 1.6 | 1.19 | 1.53 | 1.13 |
| The region's own users are back after, s | 17 | 5 | **6.8** | **6.5** | 4.4 |

Bold figures miss. The first three miss by under 1%, which is less than two runs differ. We expected CUBIC to be the harder case, and it was the easier.

## 13 ledgers

`2404c0b`, near, four cores, calm for 60 s. The median ledger met every goal for waits, and the worst did not.

| p99, ms | Calm | Largest cut off | It returns | 30% frozen | They thaw | 1% loss | Region cut off | It returns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median ledger | 1,335 | 1,415 | 1,391 | 1,471 | 1,407 | 1,359 | 1,199 | 1,343 |
| Worst ledger | **2,655** | 1,575 | 1,559 | 1,791 | **2,127** | 1,647 | 1,487 | **3,855** |

A validator took 0.80 of a core at the median and 1.27 at most, where the goals are 0.6 and 0.9.

**Two blocks of 3,000 made the two large misses,** one on the provider in the tenth second and one as the region returned. In both, the first round
was skipped just as its lock formed. The next leader had not seen the lock and built a new block. Those who held the lock could not vote for it, and
waited out their timeout before saying so. The rules were safe, and the simulator's seeds pass through this case, but none of them times it.
Now a validator sends its lock to the next leader, and skips at once a block that its lock forbids. Without that one block the calm p99 was 1,319 to 1,415 ms.

`ce84e69` has that fix. It ran in the far placement, calm for 180 s. The near placement was not run again.

| Worst ledger | Goal | `5d3b21d` | `ce84e69` | What the trace shows |
| --- | --- | --- | --- | --- |
| Calm p99, ms | 1,350 | 1,423 to 1,767 | **1,623** | A block is final after 250 ms at the median, and 201 with Quill alone. Seven of the eight slowest of 2,340 lost their time before a quorum had the proposal, and two validators led six of them |
| 30% frozen | 2,000 | 7,455 or more | **2,223** | Three frozen leaders in a row, at the moment of the freeze |
| A region's return | 2,000 | 13,759 | **4,031** | No block was slow. Pacing held nine blocks to between 2,300 and 5,800 transactions while the region's backlog drained, and others' competed with it: in region A the median stayed at 1.1 s and p99 reached 5.6. The likely losers are the busiest entry nodes, whose queues are not the shortest |
| The other five phases | 2,000 | | 1,511 to 1,879 | |
| Longest gap, s | 1.8 | 12.8 | **2.1** | The same three leaders |
| The region's users are back after, s | 10 | 26 | **20.4**; 9.4 on the median ledger | Not traced |
| Cores: median; most | 0.6; 0.9 | 1.28; 1.85 | **0.83**; **1.20** | See [the second profile](second-profile.md) |
| Mbit/s, median | 40 | 59 | 34 | |
| Stake change, p99, s | 2.6 | 2.6 to 3.2 | **3.2** | Not traced |

None of the slowest blocks of the calm, the freeze or the return stalled for 2 s again, but the case was rare before, so that shows little. The larger step of growth came in the same commit, and
the region's users came back later than in the near run. Whether the step or the placement did that is not known.

Two-core machines, the three scenarios at full size, and power loss on separate machines have not been run on this engine.

## One ledger at 50,000 tx/s

`2404c0b`, with the other twelve at 200 tx/s. All were saved at a block a second, where the first engine fell behind for good at 20,000. A block was final
190 ms after its stamp at the median, and the other ledgers' median p99 was 1,303 ms. But Quill's was **6,783 ms** against a goal of 2,000: 8,255 in the first 20 s and 4,255
in the next 30. The load starts at once at six times the first limit on a block's size, and the backlog from those seconds was still draining at the end.
A quick block now allows three times its size, where it allowed two. That has not been timed at this rate.

## Safety on the same code

At `ee8dd69`, 20,164 fresh seeds of the simulator held every promise, with hundreds of blocks of several parts in each batch of 142. Ten seeds of `chaos` passed
their audits and bounds, each for 150 s at 1,000 tx/s a ledger with a tenth transfers. An eleventh could not start, because one of its ports was in use.

## A limit of the pacing

On a machine with no idle time whose blocks are also late, a block shrinks to 256 KiB, or about 2,200 payments. Twelve validators with four ledgers at 2,000 tx/s, on
a host asked for six times its cores by other work, kept a block a second and reached a p99 of 19 to 36 s. That fits this rule, but it was not traced.
