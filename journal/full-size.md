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

## One ledger at 50,000 tx/s

`2404c0b`, with the other twelve at 200 tx/s. All were saved at a block a second, where the first engine fell behind for good at 20,000. A block was final
190 ms after its stamp at the median, and the other ledgers' median p99 was 1,303 ms. But Quill's was **6,783 ms** against a goal of 2,000: 8,255 in the first 20 s and 4,255
in the next 30. The load starts at once at six times the first limit on a block's size, and the backlog from those seconds was still draining at the end.
A quick block now allows three times its size, where it allowed two. That has not been timed at this rate.

## A limit of the pacing

On a machine with no idle time whose blocks are also late, a block shrinks to 256 KiB, or about 2,200 payments. Twelve validators with four ledgers at 2,000 tx/s, on
a host asked for six times its cores by other work, kept a block a second and reached a p99 of 19 to 36 s. That fits this rule, but it was not traced.
