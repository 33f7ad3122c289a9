# A sudden load on one core breaks the bound on waits

**Open.** It was known from [the random exam](random-exam.md#what-is-left), where about one seed in a hundred breaks Waits. This is the trace of seed 105, and other seeds have other causes.

**How it shows.** In `harbor-lab sim exam --random --seed 105`, 10 of one region's 319 transactions of the probe were late. One waited 3,024 ms, and may wait 2,378. An earlier build gave 2,931.

**Trace.** The seed's faults are not the cause: without any, one waits 3,086 ms. The probe raises the load from 1,000 to 8,000 tx/s on one core, and the adversary leads its second block.

| Block of the probe | 1 | 2, the adversary's | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Transactions | 3,100 | 1,200 | 7,300 | 10,750 | 13,800 | 7,700 |

The third block is exactly the window that holds until validators have seen more work, and that is less than the load. So over a second of load queues, and drains only as the window grows.
The bound allows for a faulty turn that a transaction meets, but not for the queue that an earlier one has left. That reading fits the figures, and is not proven.

**What was tried.** The same burst kept the bound in three runs around an earlier turn of the adversary, and in ten short runs with other seeds. So did the seed with any one of five of its faults. It needs a rare order of events.
A larger first window hides it, at the price of the [overload](overfull-machine.md) that the window guards against.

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

**Since then.** Both cases have held since [control traffic is bounded](bounded-control-traffic.md), and so did 60 fresh exams. The bug was briefly taken for cured. But seed 30113 breaks the bound in its probe too:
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

**Eased.** [Late leaders now drain the queue](draining-a-queue.md), which halves the p99. Six of twelve seeds still break the bound.

**Tests.** `TestASuddenLoadBesideFaultyLeadersKeepsWaits` plays that network with up to twelve seeds, and is expected to fail. `TestASuddenLoadOnOneCoreKeepsWaits` keeps an earlier case.

**The case of frozen leaders has come back.** `TestFrozenLeadersInASuddenLoadKeepWaits` passed in release 0.4.0, and is now expected to fail. That was put down to a new order of leaders, which would only have changed the unlucky seeds.
An independent reader (a model) then ran seeds 1 to 72 on both. None broke the bound in 0.4.0, and six do now: 7, 12, 39, 54, 60 and 61. Up to 7 of some 330 transactions are late, by up to 0.8 s over the bound of 2.8 s.
So it is probably a regression. Its cause was not traced.
