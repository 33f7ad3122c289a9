# Turns: quick blocks without early votes

[Early votes](early-votes.md) have since been built. That entry also has the newer figures for faults and overload.

[The manual](../docs/quick-blocks.md) says how quick blocks work. [An earlier entry](quick-blocks.md) designed them in two steps, turns and then early votes. This one says why only the first was built, and what took the place of the second.

**The wait is halved, but the goal is missed on real processes.** Only the simulator meets its p99.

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

Early votes would take 40 to 60 ms more off the p99, and make up to twice as many blocks, each of which costs processor time. Real runs lost more than that [elsewhere](#measurements). So they were not built, though the goal may need them in the end.

## When to end a block

These are from `harbor-lab sim exam --block-gap 70ms`, for users in C, where one block a second gives a p99 of 1,327 ms.

| Change | p99, ms | Why |
| --- | --- | --- |
| A block every median cycle | 747 | A queue that forms never drains, so every transaction waits behind three blocks |
| Time each block from the last final one | 511 | It reaches the quorum just as its parent is decided |
| Deal a whole block only to the leader's neighbours, in larger shards | 477 | One far helper added a crossing |

The gap is thus only a lower limit. Across continents, 70 ms gives 8.5 to 9 blocks a second.

## Measurements

All are at 2,000 tx/s with a gap of 70 ms, and each row is one run. "Shared" is one machine with 32 AMD EPYC cores, for 20 s.

| Where | Validators | p50, ms | p99, ms | Cores a node | Note |
| --- | --- | --- | --- | --- | --- |
| The simulator | 150 | 236 to 333 | 395 to 427 | 0.12 | By region |
| A machine each | 150 | 347 | 655 | 0.09 | Before the cure for riders, below |
| A machine each | 150 | 357 | 559 | | After it |
| Shared | 150 | 499 | 871 | 0.10 | The first version. Two more runs gave a p99 of 875 and 1,335 |
| Shared | 150 | 451 | 795 | 0.10 | A turn keeps its collectors, nodes collect garbage at different times, and riders are cured |
| Shared | 150 | 751 | 2,143 | 0.09 | The same, while the host withheld 79 core-seconds |
| Shared | 150 | 421 | 727 | 0.09 | Three collectors for seven, and shards of 8 KB for 2.7. Not adopted |
| Shared | 50 | 293 | 519 | 0.12 | |
| Shared | 50 | 299 | 477 | 0.11 | Three collectors and larger shards |
| Shared | 50 | 735 | 1,271 | 0.06 | No quick blocks |
| Shared | 50 | 551 | 1,695 | | The 14 s after the largest validator froze, so that the quorum needed C. The host withheld 31 core-seconds |
| Shared | 50 | 698 | 1,046 | 0.43 | CometBFT, with no wait after a commit and 10 ms for gossip. The host withheld 101 core-seconds |

Fewer collectors and larger shards look worth having, but they were not tried under faults, where they would cost most.

Traces from the 150 machines show where the time goes. This is a user in C, with a leader in A:

| Step | ms |
| --- | --- |
| To the leader | 100 |
| Until the next block | Up to 130 |
| Until a quorum has the block | 53 |
| Running it, and flushing the prepare | 8 |
| The prepare certificate | 46 |
| The commit certificate, its way to C, and the save | 110 |

That is up to 450 ms. The rest of the p99 came from leaders in C, most of which made a block only every 250 ms. A leader did not send ahead while it carried another validator round a cut, which I had taken for rare.
On real links, a profile showed rides all through the calm phase. The likely cause is that a quick block can be final before TCP has resent one outline, which counted as a cut for 16 s. Neither the simulator nor one machine showed this.
Now a leader sends ahead whoever rides, and one late word proves no cut.

One waste remains: a new leader often ends its first block about 100 ms before the quorum can take it. Timing that block from the last leader's outline made the simulator's p99 in A 40 ms worse, and was dropped.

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

Offered 55,000 tx/s on one core each, four seeds saved 15,300 to 17,500 a second, against 16,800 to 17,000 without the term.
One run of four real validators on a busy machine had a p99 of 4.9 s at that rate, against 3.1 s. So it is not shown that the term never costs anything under overload.

## Faults

| In the simulator's exam, for users in C | p99 with quick blocks, ms | Without |
| --- | --- | --- |
| The largest validator is cut off | 1,143 to 1,303 | 1,431 |
| A burst of 20,000 tx/s | 839 | 1,423 |
| 30% of the power is frozen | **2,399 to 2,703** | 1,663 to 1,679 |
| Region B is not heard | **1,807 to 2,095** | 1,511 to 1,663 |
| Their region returns from a cut | **2,495 to 2,975** | 1,359 to 1,519 |

The last three are worse. In a freeze, a quick block that was locked takes later rounds to finish, and the full block then takes more. Transactions that went to a dead leader wait for both.
The turn after that can last two seconds, and has no quick blocks if the backlog is large. The return was not traced. When validators return or thaw, leaders also give up quick blocks for about a turn without need.

On the 150 machines, freezing 30% gave a p99 of **3,775 ms**, against 1,767 on the median ledger without quick blocks. One height lost three rounds of a second each. A false cut would explain that, since silent leaders share no wait beyond one. It has not been measured since the cure.
A dead leader also costs a quick ledger more in any case: another ledger finds it out in the idle part of its second.

A leader that freezes in its turn first cost up to 1,407 ms, since the next round still waited for the grid. Now that round starts at once, and eight seeds give 859 to 1,039 ms.

## What went wrong

| Mistake | Cure |
| --- | --- |
| Parts name recent senders by referring to the parent block. Parts that were sent ahead meant another parent, and made invalid blocks | They refer to nothing |
| The limit on a turn's length went by a due time that moved with each block, so a leader could keep its turn for 6 s | It goes by the turn's place on the grid |
| A helper's duty to pass shards on was bounded for each block, so a leader could use it 28 times in a turn | It is bounded for the turn, with one more shard for each block |
| The measured cycle was never less than the gap, which tripled the gap on a local network | It is measured from the outline to the save |
| The count of quick blocks is stored beside the version of the rules, and the TypeScript client read both as the version | It reads only the version. A test runs it against a quick ledger |
| A vote that ended the term, or a replaced parent, made an honest leader's next block invalid, and peers logged a warning | They skip that round quietly |
| A part from the leader's own link was believed without its signature. But that leader may have passed it on as the helper of another, who then lost the height. Peers mixed two blocks, and lost the round | A part that names its sender as a helper must be signed |
| Snapshots went by transactions, so a lightly loaded ledger replayed up to 8,400 blocks at a restart | A quick block counts as at least 100 transactions |

## What it added

About 1,700 lines of the product came and 370 went, and 900 of tests came. There is no new kind of message, no new named duration, and no change to the signer.
The new thresholds are three blocks ahead, three times the work, and three quick blocks as the fewest worth making.
