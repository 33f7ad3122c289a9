# Turns: quick blocks without early votes

[The manual](../docs/quick-blocks.md) says how quick blocks work. [An earlier entry](quick-blocks.md) designed them in two steps, turns and then early votes. This one says why only the first was built, and what took the place of the second.

## The goal, and the floor

The goal is a verified receipt within 300 ms at p50 and 450 ms at p99, among 150 validators at 2,000 tx/s, for 0.16 cores a node. Regions A and B are 80 ms apart, and usually hold a quorum. C is 150 and 200 ms from them.

| Part of the worst wait | ms |
| --- | --- |
| Distance alone: to the leader, to the quorum, two votes, and back | 280 |
| Waiting for the next block. Heights are decided one at a time, so this is one **cycle**: 80 ms of crossings, and about 30 of work and flushes | 110 |
| That work, for the transaction's own block | 30 |
| The floor without early votes | 420 |

So the goal leaves 30 ms for everything else. In about one random placement in seven the quorum needs C, and then no design meets it: the simulator's p50 is 520 to 630 ms.

## Why the leader sends ahead

With turns alone, a leader in C makes a block every 310 ms: 100 to reach the quorum, 110 for the cycle, and 100 to hear of it. Early votes would cure that, and also shorten the cycle to the gap.

| Option | A block from C, every | What it changes |
| --- | --- | --- |
| Turns alone | 310 ms | |
| Early votes | 70 ms | The signer's record, evidence, the rules for restarts, and running blocks on undecided parents. Four blocks can become final in a halt |
| **Outlines, sent ahead** | 110 ms | How a block travels. Nothing is run or signed early |

Those figures are arithmetic. The leader's distance matters only because a signed proposal names its parent and its results. Every validator works those out anyway, so the leader can leave them out, and then it need not wait for anything.
The rules of consensus never relied on the leader's honesty, so an outline is as safe as any proposal. The price is that a leader which shows two outlines leaves no evidence. It loses its round, as a silent one does.

Early votes would take about 40 ms more off the p99, and make half as many blocks again. Each block costs processor time, which is what real runs were short of. So they were not built, and their model stays for whoever needs that last tenth.

## When to end a block

These are from `harbor-lab sim exam --block-gap 70ms`, for users in C, where one block a second gives a p99 of 1,327 ms.

| Change | p99, ms | Why |
| --- | --- | --- |
| A block every median cycle | 747 | A queue that forms never drains, so every transaction waits behind three blocks |
| Time each block from the last final one | 511 | It reaches the quorum just as its parent is decided |
| Deal a whole block only to the leader's neighbours, in larger shards | 477 | One far helper added a crossing |

The gap is thus only a lower limit. Across continents, 70 ms gives 8.5 to 9 blocks a second.

## Giving way on full machines

A block costs the same however little it holds, so quick blocks can fill a machine that one block a second does not. Here each validator has 0.12 cores, at 300 tx/s.

| Rule | p99, ms |
| --- | --- |
| No quick blocks | 1,503 to 1,551 |
| Quick blocks that never give way | 2,507 |
| The gap is three times the cycle less the leader's round trip to a quorum | 1,559 to 2,687 |
| That, but a distant leader subtracts only the quorum's own width | 1,535 to 1,727 |

With 0.2 cores the last gives 855 to 1,040 ms, against 1,408 without quick blocks. Three other ideas failed: going by the lateness of the node's timers, going by the shortest recent cycle, and hysteresis.

The cycle was first the median of the last 31 blocks. Slow blocks are few, so leaders took 8 s to see that machines had filled. Now each block counts for the time that it took, over five turns.
With 0.1 cores, that brought the worst region's p99 in four seeds from 2,104–2,865 ms to 1,556–1,847. Calm runs did not change.

## Faults

| In the simulator's exam, for users in C | p99 with quick blocks, ms | Without |
| --- | --- | --- |
| The largest validator is cut off | 1,143 to 1,303 | 1,431 |
| 30% of the power is frozen | 1,623 | 1,927 |
| A burst of 20,000 tx/s | 839 | 1,423 |
| Their region returns from a cut | **2,495 to 2,975** | 1,407 |

The last is worse, and was not traced. When validators return or thaw, leaders also give up quick blocks for about a turn without need.

A leader that freezes in its turn first cost up to 1,407 ms, since the next round still waited for the grid. Now that round starts at once, and eight seeds give 859 to 1,039 ms.

## What went wrong

| Mistake | Cure |
| --- | --- |
| Parts name recent senders by referring to the parent block. Parts that were sent ahead meant another parent, and made invalid blocks | They refer to nothing |
| The limit on a turn's length went by a due time that moved with each block, so a leader could keep its turn for 6 s | It goes by the turn's place on the grid |
| A helper's duty to pass shards on was bounded for each block, so a leader could use it 28 times in a turn | It is bounded for the turn, with one more shard for each block |
| The measured cycle was never less than the gap, which tripled the gap on a local network | It is measured from the outline to the save |
| The count of quick blocks is stored beside the version of the rules, and the TypeScript client read both as the version | It reads only the version. A test runs it against a quick ledger |
| A vote that ended the term made an honest leader's next block invalid, and peers logged a warning | They skip that round quietly |

## What it added

About 1,700 lines of the product came and 370 went, and 850 of tests came. There is no new kind of message, no new named duration, and no change to the signer.
The new thresholds are three blocks ahead, three times the work, and three quick blocks as the fewest worth making.
