# A sudden load on one core breaks the bound on waits

**Open.** It was known from [the random exam](../random-exam.md#what-is-left), where about one seed in a hundred breaks Waits. This is the trace of seed 105, and other seeds have other causes.

**How it shows.** In `harbor-lab sim exam --random --seed 105`, 10 of one region's 319 transactions of the probe were late. One waited 3,024 ms, and may wait 2,378. An earlier build gave 2,931.

**Trace.** The seed's faults are not the cause: without any, one waits 3,086 ms. The probe raises the load from 1,000 to 8,000 tx/s on one core, and the adversary leads its second block.

| Block of the probe | 1 | 2, the adversary's | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Transactions | 3,100 | 1,200 | 7,300 | 10,750 | 13,800 | 7,700 |

The third block is exactly the window that holds until validators have seen more work, and that is less than the load. So over a second of load queues, and drains only as the window grows.
The bound allows for a faulty turn that a transaction meets, but not for the queue that an earlier one has left. That reading fits the figures, and is not proven.

**What was tried.** The same burst kept the bound in three runs around an earlier turn of the adversary, and in ten short runs with other seeds. So did the seed with any one of five of its faults. It needs a rare order of events.
A larger first window hides it, at the price of the [overload](../overfull-machine.md) that the window guards against.

**A second case.** Two leaders freeze as a burst of 15,000 tx/s begins on one core, with no adversary. Seven of twelve seeds break the bound, by up to 2.7 s in the three that were read.
Their worst transactions came 2 s after the freeze and met no faulty turn. This was first taken for the same bug, and its test replaced that of seed 105.
An independent tester (a model) then showed that the causes probably differ. The second has not been traced.

| Change | Seed 105 | The twelve seeds |
| --- | --- | --- |
| None | Breaks the bound: 3,086 ms | Seven break it |
| `usualOffer` times 1.5 | Holds | The same seven |
| No limit at the door | Holds | The same seven |
| A burst of 8,000 tx/s, or no freeze | | None |

Seed 105 needs a rare order of events, so its holding under a change proves no cure.

**Since then.** Both cases have held since [control traffic is bounded](../bounded-control-traffic.md), and so did 60 fresh exams. The bug was briefly taken for cured. But seed 30113 breaks the bound in its probe too:
8 of 310 transactions were late, and one waited 3,022 ms against 2,303, with no faulty turn. It has not been traced.

**The trace of that seed.** It is no rare order of events. Its network has two ledgers on one core, blocks of 500 ms and a fifth of faulty leaders. On it, 12 of 16 other seeds break the bound, and with release 0.3.0 three of eight.
The load is 560 KB a block, and the window 600 to 750 KB. A faulty turn costs about two blocks. The next leaders start late, and so make half blocks. The queue then drains by under 200 KB a block, and the next faulty turn comes first.

| Tried; p99 in ms, as the mean of four to eight seeds | Withholders | Stuffers |
| --- | --- | --- |
| Release 0.3.0 | 3,969 | 5,091 |
| No change | 4,243 | 4,835 |
| Offer all of the cores | 4,403 | 3,963 |
| A whole window for a late leader | 4,373 | 3,314 |
| No halving after the first failed round | 4,441 | 4,639 |
| Twice the room at the door | 4,777 | 4,863 |
| The first three together, with one slow block counting for less | 3,183 | 2,601 |
| A whole window and no halving, but only while the ledger has had time to spare | 4,522 | 4,628 |
| A window of at least twice the largest block that was final early | 4,279 | 4,607 |

Only dropping every guard at once helps, and those guards keep the pace of full machines. Letting a slow block count for less, by itself, took them from 0.96 blocks a second to 0.84. None was kept.

**Eased.** [Late leaders now drain the queue](../draining-a-queue.md), which halves the p99. Six of twelve seeds still break the bound.

**Tests.** `TestASuddenLoadBesideFaultyLeadersKeepsWaits` plays that network with up to twelve seeds, and is expected to fail. `TestASuddenLoadOnOneCoreKeepsWaits` keeps an earlier case.

## The case of frozen leaders was never cured

`TestFrozenLeadersInASuddenLoadKeepWaits` passed in release 0.4.0, and is now expected to fail. An independent reader (a model) ran seeds 1 to 72 on both. None broke the bound in 0.4.0, and six do now, so it looked like a regression.

It is none. A seed changes when events happen, but [the order of leaders comes from the genesis](../tests-and-the-order-of-leaders.md), so those runs compared one order with one other.
A developer (a model) then gave 0.4.0 the number 6 for its rules and no other change, which gives it today's genesis. The 72 networks below differ by a few units of funds, and each has its own seed.

| Runs that break the bound, of 72 | The test's network | 72 networks | Worst wait over the bound, on those |
| --- | --- | --- | --- |
| Release 0.4.0, on today's genesis | 6 | 10 | 1.4 s |
| Today | 6 | 7 | 1.2 s |

So 0.4.0 had a lucky order. One run in ten shows the bug, so a change that only reorders events may make the test's twelve seeds pass. That would prove no cure.

**Trace of seed 7.** Two lost rounds leave a queue of about one block. The load is 15,500 tx/s, and the blocks after it hold 10,500 to 17,300, so it hardly drains. That queue is not served in order of age:

1. While a full block is being decided, an entry node sends its newer transactions to the next leader, and they use up its share.
2. What the block left out is sent only afterwards. It stands behind the newer ones at that leader, or waits for credit.
3. Credit goes first to those who have lately had least, which is not the node with the longest queue.

Six transactions so missed three blocks, while the same node's later ones were saved. The first two steps are in the trace. The third is read from the code, and fits a demand that got no credit.

| Tried; runs that break the bound, of 72 | The test's network | 72 networks | Worst wait over the bound, on those |
| --- | --- | --- | --- |
| A leader gives half of a full block to what expires first, urgent or not | | 7 | 1.3 s |
| What a block left out may go to the next leader without credit, up to one more share | | 9 | 1.6 s |
| Both | 3 | 3 | 1.5 s |

Both together pass the test's twelve seeds, but they cure nothing and the worst wait is longer, so neither was kept. Granting credit by the age of a node's queue was not tried: a demand carries no age, and a member could lie about it.

## Seed 30113 fails again

It had passed since [a full ledger saves what it accepts](accepted-expires-after-cut.md). It broke the bound again with a change to retained transfers, which touched nothing in the engine: 10 of 305 were late, and one waited 2,997 ms against 2,303.
So its passing was probably luck, though that was not traced. `TestTheProbeOfARandomExamKeepsWaits` is expected to fail. It plays that seed first, with the same faults and bound, and then up to eleven more on its network.
