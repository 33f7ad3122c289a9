# The wide exam as one schedule

Wide runs were put together by hand from `layout`, `load`, `usage` and `audit`. Each drew its own placement of stake,
which alone moves the p99 by 150 ms, and some ran on clocks that had drifted. A slow block could be seen, but not
where its time went. `harbor-lab exam` fixes the placement and the schedule, and nodes now keep a trace.

## A proctor, not a time chosen in advance

The plain design gives every host a start time. That time must cover the slowest host's layout and start, which took
about 10 s with 100,000 accounts and up to 60 s with a million and 13 ledgers, on one-core machines. A guess that is
too short loses the run, and one that is too long is paid for on 153 machines. So one host holds the others together
and gives the start once all are ready. The other design was not built.

The calls that do this are datagrams, four a second, and serve twice more:

- **Clocks.** The shortest of the last twelve round trips gives a host's offset. On 18 new virtual machines in three
  regions, clocks were up to 76 ms apart. Once set they were within 1 ms by the same measure, and 8 ms four minutes later.
  Correcting the figures afterwards would not be enough, since blocks fall on a grid of the wall clock.
- **Faults.** A host that is cut off hears nothing, so it knows when the cut really began and ended. Recovery is
  counted from that, and not from the plan. In the first runs the two differed by up to 0.4 s.

## What a phase's figure holds

A wait belongs to the second in which its transaction was planned. A cut also catches what was sent in the second
before it, which is 5% of a 20 s phase and so would decide that phase's p99. Each fault therefore begins 2 s into its own phase.

## Whose time is a block's time

The slowest node says little, since one in 150 is always slow and nobody waits for it. The median node leaves out
stake. The report takes the time at which two thirds of the power had passed each stage, and blames the step that ran
furthest past its own median. The longest step would not do: on a wide network that is usually a crossing, in fast blocks too.

The first run, with 15 validators at 2,000 tx/s, showed a region's return in one line. A block of 12,062 transactions
took 1,371 ms, of which 498 went until the header had reached a quorum, 591 until the body had, and 97 on running it.

## Asking a node

A node could serve its trace and profiles on a port of its own. That is 13 more listeners and tokens for a validator, and
Go's HTTP handlers for profiles register themselves in every builder's program. The supervisor asks over the socket that it
already has to each node. Open questions are a part of its one standing order, so a paused node builds up no queue.

## Two questions for release 0.4

One machine can run 150 validators of one loaded ledger, or 1,950 nearly idle nodes, but not 13 loaded ledgers. That takes about 230 busy cores. So only separate machines can answer these:

1. Does every phase keep a p99 of 2 s, with 13 ledgers at 2,000 tx/s? Release 0.2.0 took 6.2 s as a one-way cut healed, where the simulator gave 1.4 s.
   Congestion control, collected skips and a cap on TCP's back-off have come since.
2. What does a quick ledger give on real links, beside twelve others that use the same cores?

Small networks hide the storms that grow with the number of peers, so the smallest run that answers both has 150 machines of four cores.

It ran once, at `c645e834`, on AMD EPYC (family 25) in the far placement. Each ledger had a million accounts, and Quill had `--block-gap 70ms`. The cuts were made outside the hosts.
All 5,642,000 transactions were saved, and the three audits passed.

| p99 in ms, while | Median ledger | Worst ledger | 0.2.0, worst ledger | Quill, with quick blocks |
| --- | --- | --- | --- | --- |
| All is calm | 1,287 | 1,303 | 1,287 | 655 |
| The largest validator is cut off | 1,303 | 1,535 | 1,631 | 983 |
| It returns | 1,287 | 1,615 | 1,303 | 1,615 |
| 30% of the power is frozen | 1,767 | **3,775** | 1,807 | **3,775** |
| It thaws | 1,439 | **2,255** | 1,415 | 1,631 |
| Two regions lose each other | **2,031** | **2,623** | 3,135 | 1,415 |
| That heals | 1,295 | 1,527 | 1,367 | 975 |
| A region is not heard | 1,983 | **4,863** | 2,127 | 1,839 |
| It is heard again | **2,255** | **4,223** | 6,175 | **2,015** |
| The far region is cut off | 1,223 | 1,511 | 2,191 | 1,151 |
| It returns | 1,255 | 1,271 | 1,695 | 627 |

So the first answer is no: five of eleven phases miss 2 s. A freeze, its thaw and a one-way cut are worse than in 0.2.0. Their slowest blocks took two or three rounds, and lost
about 2.5 s before any leader stamped them. The second answer is 347 ms at p50 and 655 ms at p99, against a goal of 300 and 450. Its slowest calm blocks waited 100 ms more for their last shard.
A validator took 0.81 cores, against 0.78.

The regressions were then traced in the simulator, and mended there. But the simulator had missed them at first, so the same machines must say whether the mends hold.

The second run, at `82a2a561`, had the same schedule on new machines, whose proctor was of family 26. Again every transaction was saved, and the audits passed.

| p99 in ms, while | Median ledger | Worst ledger | Quill, with quick blocks |
| --- | --- | --- | --- |
| All is calm | 1,303 | 1,319 | 559 |
| The largest validator is cut off | 1,295 | 1,343 | 1,199 |
| It returns | 1,303 | 1,511 | 531 |
| 30% of the power is frozen | 1,519 | 1,727 | 1,623 |
| It thaws | 1,407 | **2,223** | **2,223** |
| Two regions lose each other | 1,839 | **3,087** | 1,887 |
| That heals | 1,319 | 1,567 | 779 |
| A region is not heard | **2,127** | **3,487** | **2,383** |
| It is heard again | **2,591** | **4,863** | **3,615** |
| The far region is cut off | 1,223 | **2,111** | 1,295 |
| It returns | 1,367 | 1,503 | 1,215 |

The freeze is mended. The one-way cut is better, but still worse than in 0.2.0. Its healing did not improve, although the simulator had gone from 2.9 s to 1.6. In that phase the busiest
validator sends 293 Mbit/s, and the slowest block loses 2.1 s between its stamp and a quorum having the proposal. Both runs show that, so the next thing to try is to see what delays a proposal
while a region catches up.

## Placement, and the hosts' clocks

Stake is uneven, and its placement is fixed so that runs compare. Validator i is in region
`ABCABACBACABABC`[i mod 15], so 150 validators need 60, 50 and 40 hosts, which hold 45%, 32% and 23% of the power.
`--placement far` swaps v0 and v2, which puts the largest validator in region C. The exam refuses a fault that would
take out a third of the power, as cutting off region C would in a small network with that placement.

Each fault begins 2 s into its phase, since it also delays what was sent just before it.

The hosts call the proctor four times a second, on the UDP port `--base-port`. So they learn the genesis time and the start,
wait for each other, and measure their clocks against its clock. The report corrects traces by that, and says how far
the clocks were off. It cannot correct the nodes themselves, so use NTP or `--set-clock`. The calls are
not authenticated, and anyone who knows `--seed` holds every key, so use a private network.

## The same two questions, for the release

Since that run, a returning node [fetches no needless snapshot, and a leader deals lost shards again](a-regions-failure.md), and quick ledgers have early votes. The simulator says that the first two bring every phase under 2 s,
but it was wrong about the last mend. Early votes gain among 50 validators, while 150 fill one machine. So the same 150 machines must answer both questions again.

It ran at `85e57c36`. All 5,642,000 transactions were saved, and the three audits passed. But these machines were slower than the last: at least some lacked AVX-512, and the median validator took 1.09 cores where it had taken 0.78.
Six were plainly short of processor time. Their nodes' collectors paused for 5 to 13 s in all, against 1.3 s on the median host. The two worst were in region B, and that region's users had a calm p99 of 2,143 ms on the provider,
where A and C had 1,319 and 1,335.

| p99 in ms, while | Median ledger | Worst ledger | Quill, with quick blocks |
| --- | --- | --- | --- |
| All is calm | 1,319 | 1,831 | 1,223 |
| The largest validator is cut off | 1,391 | **2,623** | 1,031 |
| It returns | 1,327 | **2,047** | 1,399 |
| 30% of the power is frozen | 1,879 | **2,303** | **2,303** |
| It thaws | 1,439 | **2,351** | **2,351** |
| Two regions lose each other | 1,911 | **2,463** | **2,079** |
| That heals | 1,599 | **2,223** | **2,175** |
| A region is not heard | 1,935 | **3,887** | **2,543** |
| It is heard again | 1,943 | **3,439** | **3,439** |
| The far region is cut off | 1,375 | 1,911 | 883 |
| It returns | 1,983 | **3,055** | 1,703 |

The median ledger stayed under 2 s in every phase, for the first time, and the worst ledger did in only two. The needless snapshots are gone: as the one-way cut healed, the busiest validator sent 87 Mbit/s, against 293.
The quick ledger's calm p50 was 419 ms, and its p99 739 ms in region A, 1,743 in B and 671 in C. It made 6.7 blocks a second. Its slowest blocks were the far leader's, and each waited about 220 ms for its last part.
So this run shows no gain from early votes, and cannot separate them from the machines.

Quick ledgers then learnt to give way sooner on full machines, and an overloaded leader is sent fewer copies. The release's figures must be of that code, and the second question is still open. So the exam is held once more,
and both runs are reported, whatever machines it gets.

That run, at `f4dcf504`, had AMD EPYC machines of family 26, of which one was short of processor time. Every transaction was saved, and the audits passed.
The median ledger stayed within 1,823 ms in every phase, and the worst ledger missed 2 s in four: the freeze by 15 ms, the one-way cut (2,463), its healing (2,207), and the cut between two regions (4,047).
That last miss is all in region C, on a ledger whose blocks were on time, as in the second run. Its cause is still unknown.

## Do early votes lose among 150?

The quick ledger's calm p50 was 347 and 357 ms in the two runs before early votes, and 419 and 417 ms in the two with them. Each run had other machines. Among 50 validators on one machine they gain, and 150 fill it.
So only 150 machines can compare the builds in turn, each for a calm half minute.

Reading the code found a cause before the run. Stake moves in every block of the exam, and a turn whose set differed from the last one's had no early votes. Commit `13399e2d` mended that.
The two builds then ran once each on the same machines, for a calm 40 s. These were Zen 4 machines on busy hosts.

| Build | Quick ledger, p50 in ms | Its p99 | Its blocks a second | Plain ledgers' p99, median | Worst |
| --- | --- | --- | --- | --- | --- |
| Before early votes (`9ba6c386`) | 679 | 1,415 | 2.15 | 1,519 | 2,015 |
| With early votes and the mend | 783 | 1,447 | 1.7 | 1,479 | 1,767 |

In both, the quick ledger judged its machines full and gave way to slow blocks, although the median validator used about one core of four. So the run shows no gain among 150, and does not answer the question.
The second run's audits passed. The first lacked one of its load hosts, and its audit was cut short.

## After the cures for a cut's onset

Only separate machines had shown the 4 s in a cut between two regions, so only they could judge [its cures](the-onset-of-a-cut.md). The exam ran once at `c2dbb436`, on Zen 5 machines.
All 5,642,000 transactions were saved, and the three audits passed. [The manual](../docs/performance.md#13-ledgers-at-2000-txs-each) has its table. The cuts began and ended 2 to 3 s late, so a healing phase holds the end of its cut.

| p99 on the worst ledger, ms | `f4dcf504` | `c2dbb436` |
| --- | --- | --- |
| Calm | 1,463 | 1,327 |
| 30% of the power is frozen | **2,015** | **2,431** |
| Two regions lose each other | **4,047** | **2,175** |
| A region is not heard | **2,463** | **2,415** |
| It is heard again | **2,207** | 1,887 |
| The far region is cut off | 1,647 | **4,063** |
| It returns | 1,519 | **2,799** |
| The quick ledger, when calm | 915 | 571 |

So the cut between two regions is better, and the worst ledger still misses 2 s, now in five phases. The median ledger stayed within 1,775 ms. These are single runs on different machines.

**The 4,063 ms is one block of one ledger, and may be a regression.** The cut took some of its shards. Four validators in region B had its certificate after 0.9 s, but the block itself only after 4.0 s, and the next quorum needed them.
Their neighbours fetched it in half a second. The suspect is the 2 s for which `resolve` leaves a block to come by other means. That is not proven.
In the freeze and the one-way cut, the slowest heights lost two or three rounds to absent leaders. The return was not traced.

## 10,000 transactions a second while 30% fail

Fifty validators [fill one machine](faults-under-reads.md) at this rate, so the same 150 machines played the schedule of `scripts/overload.sh faults` in three regions, three times.
Quill took 10,000 tx/s, three bursts to 20,000, and 40,000 reads a second. Two more ledgers took 200 tx/s. Validators v1 to v7 failed. Everything was saved, and the third run's audits passed. The others had none.

| p99 on the worst ledger over 20 s, ms | The steady load | The burst's own transactions |
| --- | --- | --- |
| They die and return | 1,487; 1,455; 1,447 | 1,591; 1,511; 1,503 |
| They stall and go on | 1,895; 1,599; 1,639 | **2,559**; 1,479; 1,471 |
| They lose their disks | 1,431; 1,415; 1,687 | 1,447; 1,479; 1,855 |

The longest wait was 3.5 s. Our script had the old mistake of not starting wiped validators again, so **the last row is a second death, and a return with empty disks has not run among 150.**
