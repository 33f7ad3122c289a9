# One steady window, and quotas in place of credit

This replaces much of [the block window](block-window.md), [credit](congestion-control.md) and [the brake](a-late-leader-is-not-dead.md).

## The problem

Near capacity, release 0.5.0 made a block a second and still kept users waiting 12 to 18 s. Blocks left half empty while a third of the cores idled. There were three causes.

1. **An offer counted a wait for a core as work.** On real cores that were 83% busy, jobs took 2.5 times their processor time. So the window shrank just as load rose.
2. **Credit cost a round trip and the leader's time.** Transactions waited for grants while blocks had room.
3. **The brake** took up to 30% off the offer for each late block, whatever had made it late.

With no credit and the right window simply given, a prototype took one ledger's p99 from 16 s to 1.5. Thirteen ledgers still took 18 s. What was left was to find that window, and to share it.

## The design

| Rule | Reason | It fails without it |
| --- | --- | --- |
| **The price.** A byte costs the whole process's processor time, over the bytes of recent blocks | It takes in messages, clients, the collector and lost rounds, and no wait. Fixed costs make a light load seem dear, so the price falls as load rises | `TestAnOfferDoesNotShrinkAsJobsWaitForCores` |
| **The grant.** Idle cores are shared in proportion to use. A ledger has an equal share of its validator's at least, and fills 88% of it | Grants never add up to more than there is. The supervisor reads the machine's idle time and its container's quota | `TestLedgersThatBurstTogetherShareTheMachine`, `TestValidatorsOnOneHostDoNotEachCountOnItsIdleCores` |
| **Unused room is offered once more,** and so is a lost turn's | One ledger of 13 can take a double block for 8% of the machine. That drains a queue, and an overload gets no such block | `TestRoomThatBlocksLeftOrLostIsOfferedOnceMore` |
| **One block's limit.** It is what the whole machine does in a period, and what the slower job does in 0.8 of one by the wall clock. It falls to a half as the usual block takes from a quarter to three quarters of the period | A ledger that has a machine to itself cannot use it while it waits for its leader and its votes | `TestFullMachinesShedLoadAndKeepTheirPace` |
| **A floor,** by the wall clock | Where other programs leave nothing idle, the grant would shrink by 12% a block for ever | `TestOtherWorkThatLeavesNothingIdleDoesNotStarveALedger` |
| **A ledger with several cores** may always fill half of them with its jobs | [Below](#real-processes). It is the offer of release 0.5.0, as a floor | `TestRefusalsDoNotShrinkTheBlocksOfALedgerWithSeveralCores` |
| **The quota.** An entry node sends its part of recent blocks, scaled up to the window, or an equal part. It sends a quarter more if a full block took all that it had sent | Every node can work that out from final blocks, and the quotas add up to about one block | `TestFastPathAfterAFullBlockABacklogBuriesNoLeader` |
| **Slack.** A queue goes whole if it is within half a quota of fitting. In a period's last quarter it may be two transactions longer still | By then a flood has shown itself, and a chance excess has not | `TestALoadJustUnderCapacityKeepsWaits` |
| **Growth needs proof.** A node sends at most 256 KiB, or four times a recent block. A leader may exceed that once a probe has timed its first parts | A link may have slowed since it was last full | `TestALeaderOutgrowsRecentBlocksOnlyAfterAFreshTrial` |
| **Disks.** A ledger may fill a third of the last GiB | [The bug's entry](bugs/free-ledger-fills-disk.md) | `disk_test.go` |

A leader no longer holds its block to its own share of the cores. The largest validators lead most, so their price is highest, and on 150 machines their blocks were half the usual size.
A small block spares them nothing, since they run the next leader's larger one.

Gone are the bank, the purse, two messages, the back-off of those who were denied, the reward against hoarders, the brake, and the doubling of a share under one core.

## Results

**The goals are not met.** Waits are shorter at 70% of the capacity and an overload saves more, but 85%, a freeze under load and thin links still queue for long. One ledger on real processes got worse.

These are `harbor-lab sim table --seed 1`, with 13 ledgers among 15 validators on one core, and the worse of two seeds. The table was not played to its end among 150.

| Load | Before: the worst ledger's p99, s | Saved, of the capacity | After: p99 | Saved | After, filling 94% of the cores (one seed): p99 |
| --- | --- | --- | --- | --- | --- |
| 25% | 1.32 | 25% | 1.34 | 25% | |
| 70% | 4.4 | 70% | 2.3 | 71% | 1.46 |
| 85% | 18 | 80% | 13 | 86% | 10 |
| 300%, for what was accepted | 16 | 81%, at 1.01 blocks a second | 14 | 88%, at 0.99 | 18, at 0.96 blocks |
| 75%, and 30% of the power freezes | 19 | 70% | 10 | 76% | |

### Real processes

Four validators had two cores each of a quiet AMD EPYC, on loopback, with 20,000 accounts. Each load began at once on a quiet ledger and lasted 9 s, and clients sent again what was refused. Old and new ran in turn. Two runs of each ended, and one of each ran out of time.
The new code filled 94% of the cores, and did not yet have the floor for several cores. What was saved includes 3 s more, except at the highest load, and the last load's queue.

| Ledgers | Offered | Before: saved a second, thousands | Blocks a second | After: saved | Blocks a second |
| --- | --- | --- | --- | --- | --- |
| 1 | 104,000 | 104; 104, with a p99 under 1.8 s | 1; 1 | 104; 101, **with a p99 of 9 s or more** | 1; 1 |
| 1 | 156,000 | 154; 156 | 1; 1 | **137; 122** | 1; 1 |
| 1 | 468,000 | 172; 147 | 1; 1 | **140; 139** | 1; 1 |
| 13 | 104,000 | 81; 78 | 1; 1 | 103; 100 | **0.67; 0.89** |
| 13 | 156,000 | 85; 87 | 1; 1 | 120; 105 | **0.56; 0.56** |
| 13 | 468,000 | 58; 71 | 0.89; 0.89 | 90; 66 | **0.67; 0.56** |

- **94% is too much for real cores.** Thirteen ledgers saved up to 40% more, but filled both cores and lost their pace. So the share stays at 88%, though the simulator prefers 94%. It has not been timed on a quiet machine.
- **One ledger lost up to a fifth.** By reasoning, there are two causes. Its first two blocks are small, since growth needs proof, which leaves a queue. Refusals then raise the price, so the queue does not drain.
  The floor for several cores answers the second, and [a later run](what-bounds-a-block.md) with it had a p99 of 1.8 s at 104,000, but still saved less at 156,000. The first is open. An entry node could send more at once after a fresh trial of its link, as a leader does.

## What was tried

These are 12 seeds of 15 simulated validators on 0.12 core. A simulated transaction stands for 100, so a block holds about ten, and rounding matters more than it would in life.

| Quota, and one block's limit | 850 tx/s: seeds with a p99 over 2.5 s | A flood of 10,000: the slowest seed's blocks a second; saved |
| --- | --- | --- |
| Release 0.5.0 | 11 | 0.92; 899 |
| Half a quota more for a node without a queue. The limit does not follow the usual time | | 0.67; 923 |
| The same, and the limit follows it | 7 | 0.92; 856 |
| That, with two transactions more at any time | 2 | 0.67; 729 |
| That, with the limit falling only from half a period | 3 | 0.67; 801 |
| **Slack only in the last quarter, and only if the whole queue then fits** | **2** | **0.83; 872** |
| The same, with the limit falling from 0.4 of a period | 5 | 0.75; 857 |
| The same again, with slack in the last half | 3 | 0.67; 803 |

- **Quotas of a block and a half** were the first design: the node's part, and half of an equal one. They had 16% of a backlog sent twice, and the leader pays for each byte that it reads.
- **An explicit level from the leader,** as in RCP, was reasoned about and not built. It needs every node's demand in each forward, and a faulty leader could lie about it.
- **Lending each ledger all the idle cores** was not built either. With *k* busy ledgers, or validators on one host, the loop's gain is *k*.
- **A door that counted on a lucky share let accepted payments expire** at a cut: 3 in 16 seeds. It now counts on a third of what it has beyond an equal part, and none expired.

### Links that fall to a third of the load

The ledger still stops, for as long as the fault lasts. Each lost round sends another leader every node's quota, and those fill its downlink. These are three seeds of a fault of 24 s, and none was kept.

| Forwards and blocks shrink | Blocks a second | Longest gap, s |
| --- | --- | --- |
| Never | 0 | 25 |
| After each lost round whose block had been opened | 0 to 0.08 | 25 |
| To a quarter after each lost round | 0.38 to 0.46 | 5.0 |
| To an eighth, from the second lost round | 0.29 to 0.46 | 7.6 |
| To a quarter, only while peers' answers are late | 0 to 0.08 | 25 |

So backing off works, but only if it is at once, and a dead leader would then shrink the very block that must drain its queue. It needs a quick sign that a link is full, such as an acknowledgement of each forward.

## Wrong guesses

- **That whatever is not idle is taken.** Beside work of a low priority, a ledger saved 50,000 tx/s of 100,000 with half of its cores. Such work now counts as idle time.
- **That the window held one ledger at 70% of its capacity.** With a window a third above the load, it still saved 69%. Its blocks were final 0.87 s after they were due, and the cores idled during the votes and the leader's sending.
  Only work on the next block during the votes on this one can use that time.
- **That a narrower door before the first trial of the uplink would cure [the early flood](bugs/early-flood-expires.md).** It did not, and it refused ordinary batches in a node's first seconds.

## What stays, and why

**The trials of the uplink stay.** Without the one at a node's start, a quiet ledger's door has no figure for its links. It would have to refuse a batch of 8,000 payments on fast links, or let it expire on slow ones.
Their figures are noisy when forwards or clients fill the same link, since a trial counts only the node's own shards: on real links of 500 KB/s they ran from 1 to 2,100.

**The speed of a disk** counts only as far as a block's steps write ahead. A slow flush is a fixed cost, which smaller blocks would only pay more often.
