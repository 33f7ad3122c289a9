# What a node accepts, a block saves

This continues [the congestion controller](congestion-control.md). That kept a block a second under overload, but broke a promise and throttled too hard.

## The problem

A tester (a model) ran ten validators on uplinks of 500 KB/s under a flood. Beside the flood, one user handed each node two payments a second, with a life of 10 s, and never sent one again.
Of those that were accepted, 3 to 5% expired, and across a cut 65 of 135. In the simulator, accepted transactions had a p99 of over 20 s under every overload. There were five causes:

1. A transaction that had waited 5 s became a backlog. Newer ones then passed it for as long as the overload lasted.
2. A node forwarded its senders' shortest queues first, so a sender with several payments could wait for ever.
3. The door went by the luckiest recent block. Credit comes in large lumps, so all nodes together held about nine blocks.
4. Each node counted all the spare room as its own, and did so before it had timed its uplink.
5. The door never compared a transaction's expiry with the queue before it.

## The design

| Change | Reason |
| --- | --- |
| Only a height that lasts 5 s makes a backlog | Waiting for full blocks is no reason to lose one's place |
| The oldest get half of what a node forwards | The wait is then at most twice the queue ahead |
| Each node has a share of every block, which it sends without credit even if it has a queue | Its queue moves at every block. The shares add up to three quarters of a window, and leave at staggered times |
| The door follows a running mean, and ignores spare room beside which its own transactions were left | All nodes together hold two or three blocks |
| The door refuses what might expire in the queue | It allows for half of the rate, and in a full ledger for three blocks that take nothing, or six across a cut |
| Every validator times its uplink at its start | It costs about 200 KB, once |
| Once credit is hoarded, the empty room goes to those who have brought valid transactions | Anyone can ask, but a valid transaction is proof. A leader need not have met the hoarder before |

Gone are the fallback for a node that was denied credit, the sixteenfold penalty for unused credit, the demands that counted against spare room, and two durations of forwarding. No message or timer came.

## Results

| Accepted payments that expired, on real processes, one run of 15 s each | Before | After |
| --- | --- | --- |
| A steady overload, two spans | 5 of 100, and 4 of 82 | 0 of 88, and 0 of 156 |
| 30% of the validators are killed | 6 of 67 | 0 of 87 |
| A cut that one node must bridge | 65 of 135 | 28 of 86 |
| The same cut, in one direction | 31 of 89 | 11 of 85 |
| The links are throttled just as the flood begins | 3 of 109 | 39 of 148 |

**The last three rows are not cured.** In the simulator's traces, a cut halved the capacity just after the payments were accepted. In the last row the uplinks had been timed before they were throttled, so a proven rate had to be unlearned.
A later build ran once more, with the links throttled from the start. The rows were then 0 of 79 and 0 of 147; 0 of 96; 2 of 65; 7 of 87; and 16 of 116 as the flood began, when two rounds were lost. That last figure was not traced.
In the simulator, nothing expires that is accepted from 5 s after a cut. The test was first written to allow no lapse at all across a cut. That failed for some seeds, by 1 to 3 of 140, so it and [the promise](../docs/promises.md#fair-turns) now claim less.

| Simulated, 15 validators, two seeds | Before | After |
| --- | --- | --- |
| Full uplinks: p99 of what was accepted | 26.7 s | 10.4 s |
| 30% of the power hoards credit on full links: saved a second | 2,313 | 2,728 |
| The same hoarders in a burst that fits: p99 | 1,815 ms | 1,407 ms |

## Short of processors

| Change | What it gained by itself |
| --- | --- |
| [Callers yield to the node's own work](reads-yield.md) | On full machines, 2,660 tx/s against 2,237 |
| A share of under one core counts twice. The gauge reads the wall clock, so it had already seen the other ledgers | Four overloaded ledgers on 0.6 simulated cores saved 8,424 a second against 6,810, at 0.95 blocks against 0.98. Release 0.3.0 saves 5,892 at 0.43 |
| Blocks grow once they take longer than a period. Smaller ones would only pay for their votes more often | Beside 16 busy threads a core, 916 a second against 737, at 0.75 blocks against 0.87. Release 0.3.0 saves 415 at 0.44 |

These timings began the search. They are of 150 validators in three regions, on one AMD EPYC (family 25), in turn.

| p99, ms | `603b128` | `20d89807` |
| --- | --- | --- |
| A quiet host | 1,399, 1,303, 1,303 | 1,311, 1,407, 1,303 |
| An earlier set, whose first pair lost processor time to other tenants | 6,271, 1,319, 1,447 | 34,815, 1,327, 1,375 |

That pair was never reproduced. With 40 validators on 1.4 cores, release 0.3.0 had a p99 of 42 s and this code 35 s. On 1.15 cores it saved 1,466 a second and this code 1,158, before blocks could grow.
With 150 on 4.8 cores both collapsed, to 203 and 512 a second. All three are single runs of `scripts/overload.sh host`.

## Timed in turn with 0.3.0

These are three runs each of `scripts/overload.sh`, at `82a2a561` on a 32-core AMD EPYC. The first five rows ran side by side for 20 s, and the last alone for 10. Release 0.3.0's first and third runs lost more processor time to other tenants.

| Saved a second, at blocks a second | Offered | 0.3.0 | Now |
| --- | --- | --- | --- |
| Full machines | 2,700 | 1,684 at 0.75; 2,700 at 1.00; 2,700 at 1.00 | 2,700 at 1.00; 2,700 at 0.95; 2,700 at 1.00 |
| | 8,000 | 1,090 at 0.55; 3,283 at 0.95; 1,460 at 0.90 | 2,893 at 1.00; 3,279 at 1.00; 2,549 at 0.95 |
| | 27,000 | 778 at 0.60; 1,936 at 0.65; 1,403 at 0.85 | 2,249 at 0.95; 2,441 at 0.90; 2,509 at 0.90 |
| Full links | 8,000 | 343, 405 and 225, at 0.10 | 2,424 at 1.00; 1,557 at 0.85; 2,004 at 0.95 |
| | 26,000 | 96, 50 and 241, at 0.10 or less | 1,546 at 0.80; 1,943 at 0.90; 2,267 at 1.00 |
| Four validators without limits: p99 in ms, with all saved | 100,000 | 2,271; 1,607; 1,719 | 2,351; 1,815; 2,975 |

- Against the best rate of any run, 3,283, the median is 88% at 8,000 offered and 74% at 27,000. The goal was 90%.
- **Just under capacity, waits are worse.** At 2,700 offered the p99 was 4.4 to 5.1 s. Release 0.3.0 had 1.4 and 1.9 s in the runs that it survived.
- **Full links may have regressed.** The controller alone gave 2,535 to 2,626 at 1.00. That was another script, over 40 s, and the two were not timed in turn. One run of that script with this code gave 1,250 at 1.01, on four cores that it shared with a test run.
- In one earlier pair, offered 150,000, release 0.3.0 saved 32,119 a second and this code 88,862.

One run of `scripts/overload.sh faults` had ten validators, 10,000 tx/s with bursts of 20,000, and 24,700 reads answered a second. The worst p99 of three ledgers was 1,087 ms as three validators died, 1,319 as they stalled,
and 1,359 as they returned with empty disks. The longest wait was 2.1 s. That is without distance, and leaves out the waits of the bursts' own transactions.

## The limit on a backlog stays

It was to be deleted. Four simulated ledgers shared a core, and a region returned after 20 s.

| A backlog may fill | The other regions' p99, ms | Saved a second |
| --- | --- | --- |
| A quarter, in release 0.3.0 | 1,251 | 8,588 |
| Half of the window | 1,259 | 10,208 |
| Three quarters, which was chosen | 1,299 | 10,572 |
| All of it | 1,559 | 10,565 |
| All of it, and it holds room against credit for fresh transactions | 1,719 | 10,585 |

## Wrong guesses

- **That busy processors pass for slow links.** A second probe, ahead of the burst, was to tell them apart. But among 150 on a starved host only 1 to 2% of the figures had a false limit. It was dropped.
- **That what a full block leaves out is last in line at the next leader, for ever.** Holding it back for a height changed nothing. The new test had counted refusals as acceptances.
- Offering 85% of the cores, in place of two thirds, saved 2,507 against 2,675 on real full machines. A larger block for a late leader saved 2,490.
- Twice the room for a backlog at the door let an accepted transaction wait for 21 blocks on 1 Mbit/s.

## Random exams

Of 250 from seed 63000, two broke the bound on waits as the network settled: 63123 and 63129. Neither has been traced.
