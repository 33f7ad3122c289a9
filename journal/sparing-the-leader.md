# Sparing an overloaded leader, and how the goals for congestion ended

This continues [draining a queue](draining-a-queue.md). Real figures are from 32-core AMD EPYCs (family 25) that ran nothing else, with up to five networks side by side on separate cores.

## The problem

Offered several times its capacity, a ledger on full machines saved 74 to 88% of it. A profile of 30 validators on 0.12 core each showed them using 43% of that on average.
So the limit is whoever leads: it checks forwards for its own block while it still runs the parent. A log of each turn showed three kinds of waste.

1. Leaders were sent two to four windows. The largest excess was copies. Near a cutoff an entry node sends its share both to the leader that is closing and to the next,
   and in a slow ledger "near" is a third of the period. About half of all that was sent went to two leaders in this way.
2. A leader that led often, or lost its round, never dropped its unchecked offers. One held 11 MB, and some offers were 8 s old. They counted as a full block, and so kept credit from new ones.
3. A block that is due waits up to 100 ms for checks under way. In an overload some always are, so nearly every block spent half of the voters' patience on that.

## The design

| Change | By itself in the simulator: saved a second, of 3,000 | Of 10,000 |
| --- | --- | --- |
| None | 869 | 841 |
| No copies from a node that holds over three shares, or in an overload | 936 | 915 |
| An unchecked offer is forgotten after one whole turn | 881 | 855 |
| No wait for checks in an overload | 866 | 854 |
| All three | 969 | 912 |

These are means of eight seeds, with 15 validators on 0.12 core. The last two changes are within the noise there, and rest on the real logs. They were not timed singly on real processes.
No message or timer came. One threshold did, the three shares. A minority can feign an overload by asking for credit. What reaches a leader in its last milliseconds then waits for the next block.

| `SPAN=20 scripts/overload.sh machines`, in turn | Runs | Before: saved a second | Blocks a second | After: saved a second | Blocks a second |
| --- | --- | --- | --- | --- | --- |
| 2,700 offered | 6 | 2,321 to 2,700 | 0.97 | 2,700 | 0.99 |
| 9,000 | 3 | 2,280 to 3,389 | 0.92 | 3,361 to 3,474 | 0.97 |
| 30,000 | 6 | 1,823 to 2,960 | 0.84 | 2,143 to 3,105 | 0.95 |

The first run of "before" was by far its worst. An earlier set of six gave that code 3,016 at 9,000 and 2,794 at 30,000, where a coarser form of the change gave 3,312 and 2,627. So the gain at ten times the capacity is not proven.

## Tried and dropped

| Design | Result |
| --- | --- |
| No copies as soon as one block is full, or one share waits | Saves as much, but just under capacity the simulated p99 rose from 2,286 ms to 2,719 |
| No forwards to the next round's leader until the node has given up on this one | 899 and 832 in the table above. They were a thirtieth of the traffic |
| Half the share while blocks are full | 2,977 a second on real processes, against 3,312 |
| A leader may exceed its own offer by half | 2,994 against 3,312, at 0.94 blocks a second against 1.00 |
| Voters wait at least as long as the block has kept them busy | Simulated p99 just under capacity: 2,221 ms against 2,286, but beside stuffers 3,083 against 2,457. Twice as long: 3,230 and 2,492 |
| Starting nodes with `GOGC=100` or 400 | Saves 2 to 5 ms of 28 for each process, which is under a twentieth of a restart's storm. Not built |

## The goals

Release 0.3.0 ran in turn or side by side. Where it has one figure, it ran once.

| Case | Goal | 0.3.0 | Now | Verdict |
| --- | --- | --- | --- | --- |
| Full links, 13,000 offered for 40 s: blocks a second | 0.9 | 0.12 | 1.00 three times | Met |
| Full machines, 16,000 offered for 40 s | 0.9 | 0.60 | 0.99, 1.01, 0.99 | Met |
| A busy host where a fifth restart | 0.9 | 0.55 | 0.78, 0.80, 0.69 | **Missed** |
| A busy host with a blackout of a second | 0.9 | 0.83 to 0.98, earlier | 0.90, in one run | Barely met |
| Links, offered three times their capacity of about 2,600 | 90% | Collapses | 2,287 to 2,651; mean 94% | Met |
| Links, ten times | 90% | Collapses | 2,213 to 2,617; mean 96% | Met |
| Machines, three times their capacity of at most 3,850 | 90% | 1,157 to 3,847; mean 73% | 3,361 to 3,474; mean 88% | **Missed** |
| Machines, ten times | 90% | 778 to 1,936, earlier | 2,143 to 3,105; mean 73% | **Missed** |
| 150 simulated validators on 30 Mbit/s, 60,000 offered: blocks a second | 0.9 | | 1.00 | Met, by one seed |
| 150 simulated validators on 0.12 core, 10,000 offered | 0.9 | 0.04, earlier | 0.36 and 0.71, and after 14 s 0.56 and 0.63 | **Missed** |
| 1,950 nodes with restarts | Gaps of 5 s, 0.85 blocks a second | 29 s and 0.16 | 23 s and 0.27; 30 s and 0.19 | **Missed** |
| Ten validators at 10,000 tx/s with bursts and reads, while 30% fail | p99 of 2 s, no wait over 10 s | [Below](#faults-at-10000-transactions-a-second) | 1,263 ms and 2.0 s, in one run | Met |
| An idle node among 150, ms a second | 5 | 9, earlier | 9.4, in one run | **Missed** |
| Simulated failures and returns in three regions: p99 | 2 s | 2,143 ms as a cable is cut | 1,855 ms, but 2,175 for one seed's returning region | **Missed** in one phase of 32 |
| Fresh random exams that pass | 500 | | 499, from seed 72000 | **Missed** |
| The engine's durations | 38 | 73 | 37 | Met by [the count](a-regions-failure.md#durations), with no mechanism deleted |

The capacity of machines is the most that any run of either release saved, so it is a generous figure. The rows for links at three and ten times ran before this entry's change, and with a coarser form of it, respectively.
The ten validators have no distance between them. Their row leaves out the bursts' own transactions, and 8,463 of about 32,000 reads a second failed.
The row for regions is four seeds of eight phases. It leaves out the users of a region while that is cut off or unheard, who wait until it is back.

| Simulated p99 of the worst region, mean of four seeds, ms | 0.3.0 | Now |
| --- | --- | --- |
| Calm | 1,341 | 1,313 |
| 30% of the power freezes | 2,055 | 1,995 |
| A burst to 20,000 tx/s | 1,381 | 1,387 |
| 30% of the power withholds | 3,283 | 3,103 |

### Faults at 10,000 transactions a second

`scripts/overload.sh faults` later ran on the final code (`b8512804`), in turn with 0.3.0, on a 32-core AMD EPYC (family 25). Both used the newer script and reader. The waits are those of the loaded ledger, without the bursts' own transactions.
The host's wait is processor time that other tenants took during a run of both sizes.

| Validators | Release | p99 as 30% die, ms | As they stall | As they return empty | Longest wait, s | Reads that failed, % | Host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.3.0 | 1,111; 1,111; 1,063 | 1,215; 1,127; 1,159 | 1,071; 1,071; 1,071 | 2.1 | 25 to 27 | 77; 134; 2 |
| 10 | 0.4.0 | 1,079; 1,079; 1,071 | 1,335; 1,207; 1,847 | 1,079; 1,071; 1,071 | 2.1 | 26 to 27 | 152; 8; 16 |
| 50 | 0.3.0 | 3,775; 3,631; 2,207 | 4,607; 3,759; 1,615 | 2,415; 3,407; 1,543 | 6.7 | 33 to 44 | 77; 134; 2 |
| 50 | 0.4.0 | 2,271; 1,519; 1,431 | 3,503; 1,551; 3,103 | 3,439; 1,519; 2,431 | 6.3 | 37 to 46 | 152; 8; 16 |

Every ledger kept a block a second, and every audit passed. The two other ledgers' p99 stayed under 1.7 s.

- **Among ten, both releases meet the goal,** so this script shows no gain there. In the stall, 0.4.0 was slower in all three pairs, once by 0.7 s. That is not traced.
- **Among 50, the goal of 2 s is missed** in two runs of three, and by 0.3.0 in all three. The releases' ranges overlap in every phase.

[A later trace](faults-under-reads.md) found that the wiped validators never returned in these runs, and that the stall is no slower.

## Why the rest is missed

- **Just under capacity, waits are still worse than in 0.3.0.** At 2,700 tx/s the p99 was 1.6 to 1.8 s in five runs and 3.2 s in one, against 1.3 to 1.6. It had been 4.4 to 5.1.
  In the runs that were logged, the long waits follow rounds that are lost as the load begins. Empty blocks fit within a container's quota, so a node's speed reads up to ten times too high and its patience is the least.
  The first large block is then opened too late. Why 0.3.0 suffers less from that was not found. A guess is that each seal now waits for the signer's process, which shares the quota.
- **Ten times the capacity.** The same false speed opens every door wide in the first seconds, and rounds are lost while that drains. Leaders are still sent about two windows, mostly as shares. Refusals take under a tenth of a node's time.
- **Among 150 simulated validators, full machines lose the pace.** [Blocks grew once they took longer than a period](accepted-is-saved.md#short-of-processors). They then came later still, until rounds failed, and a lost turn let the next leader take a whole window.
  With one seed, 16 s of a settled overload made 0.13 blocks and saved 387 a second. Without that growth it was 0.69 and 1,093, and with a tenth of the shares too, 0.88 and 1,431. Fifteen validators stay on time, and so do not show it.
  Taking the growth out of the window alone gave 0.56 and 0.63 with two seeds, and saved 918 and 1,018. That is what the code now does. Half of the growth still collapsed, to 0.25 blocks and 475 saved.
  The pace is still missed: the onset loses up to three rounds a block, and a settled block takes 0.9 to 2.6 s from when it is due.
- **Restarts on a busy host** cost about 13 core-seconds of handshakes and as much again to start and catch up, against 1.3 spare cores. Only four blocks may be lost. [Pacing did not help](idle-blocks-and-restarts.md#a-restarts-storm).
- **1,950 nodes** fill the machine before anything restarts, and the host kept both releases waiting for 21 to 64 s of processor time. Of 30,810 payments, release 0.3.0 saved all, and this code all but 1 and all but 252.
  Every audit passed. [A later trace](tracing-a-restart-storm.md) found that accepted payments expired and that echoes kept blocks late. With both mended, the goal is still missed.
- **An idle node** has [no large cost left](a-regions-failure.md#idle-nodes).
- **Seed 72176** is 0.5 s late for four transactions. A quarter of the links were cut in the middle of a round, which was lost, and they missed the block after it too.
- **Seed 71071** failed once in an earlier hundred, and passes now only because its run takes another course. A validator had a withholder's block 3.1 s after the others. Shorter steps between its requests changed nothing.
  The doubling wait in `byHashOrShards` is the suspect.
- [The mend for seed 63123](a-regions-failure.md#two-random-exams) is still not in the code. That seed's kind did not come up in 600 fresh exams.
- Two known issues remain: [a faulty leader's queue](bugs/known-04-sudden-load-waits.md), and [payments that expire at a cut](bugs/accepted-expires-after-cut.md).

## A fault of the simulator

About one seed in 200 of `harbor-lab sim` broke "fair turns": a backlog drained by 30 KB a block beside a window of 1 MB. A run without costs granted each node infinitely many cores,
and a backlog's room is in proportion to a ratio of two such numbers. That was not a number, and left the floor of 32 KiB. Real nodes always have a finite grant, and simulated ones now do too. The check is unchanged, and 1,000 seeds pass.
