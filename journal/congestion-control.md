# One congestion controller for each ledger

Later entries change the [door and the credit](accepted-is-saved.md), and [the requests for shards](ask-one-peer.md).

## The problem

Harbor answered lateness with more work. Offered ten times what fitted, 15 simulated validators made 0.15 blocks a second
[on full machines](bugs/known-01-full-machines-collapse.md) and 0.10 [on full links](bugs/known-08-full-links-collapse.md). Trials with a prototype found four loops:

1. Every entry node could forward several times a block's spare room. One run forwarded 70 MB to save 1.4.
2. The window assumed capacity: 1.25 MiB a second of any share of the cores, and 640 KiB of any link.
3. Shards that were only queueing were asked for again, from up to three peers.
4. Delay multiplied the skips, statuses and searches for a carrier.

This entry is about the first three. In the prototype each cure alone gained little: 0.15 to 0.51 blocks a second, but for its window on simulated links. Together they gave 1.00.
But that window started small and followed the lateness of blocks, which a minority can cause. A burst's p99 rose from 1.44 s to 1.94, and that under withholders from 2.89 s to 4.32.

## The roofline

A payment is 143 bytes. Four shards are sent for every three that are needed.

| Limit | Arithmetic | Transactions a second |
| --- | --- | --- |
| A link of 8 Mbit/s, always busy | 1 MB/s ÷ (4/3 × 143) | 5,200 |
| The same, if the leader sends only between the parent's votes and its own | About 0.68 s of each second, and shards rounded up to 1.4 times | 3,300 |
| 0.12 of a simulated core, for payments alone | 120 ms ÷ 31 µs | 3,800 |
| The same for a leader among 15 who pay the costs of 150 | About 180 messages at 350 µs leave 57 ms | 1,800 |

The last row supposes that the leader is never idle. With waits for votes, the old code carried 965 a second there, and broke down at 1,200.

## The design

**Credits.** An entry node sends its usual share unasked, and sends a `Demand` for more. A leader grants about one block in all, spread over two thirds of the period.
A node asks for what its clients should still bring before the cutoff, so a burst has its credit in time.

**The uplink is measured, not probed for by failing.** A helper's shard goes to everyone in one burst, which is a packet train for free. Now and then a `Probe` follows it
to about nine peers. The answer's delay beyond the least round trip is the burst's time in the queue. Under a calm 1,000 tx/s this read 870 to 960 KiB/s on a simulated link of 977.
So the window is right before the overload begins, and a fast link needs no slow start. That is why a burst is no worse.

| Other signal | Why not |
| --- | --- |
| Lateness of blocks | A minority can cause it |
| Validators' acknowledgements of parts | Helpers that withhold delay them, and a burst needs several round trips to open the window |
| The kernel's unacknowledged bytes | It needs polling, delayed acknowledgements add 40 ms, and the simulator could only fake it |

The last two were reasoned, not built.

**Speed is remembered, not assumed.** A block lowers the proven speed only by what a thirty-second of the period cannot explain, or a quarter if it is nearly empty. So an idle spell does not lower it.

**A late leader makes a smaller block.** Half of the window is there at once, and the rest accrues. Before, a late leader sent the whole window as one part, and so made the next one late.

**Slow links get small parts and shards,** and a helper that is still sending is passed over.

**A shard is asked for on evidence:** half of its part's shards have come, or no helper brings anything. The wait includes twice the time that a helper's link needs.

## Results

"After" includes the cure of the fourth loop. Simulated rows with 15 validators are means of two to twelve seeds, and the others are single runs.
Capacity is the most that the old code sustained at a block a second, or the new if that is more.

| Simulated | Offered | Before: blocks a second | Saved a second | After: blocks a second | Saved a second | Capacity |
| --- | --- | --- | --- | --- | --- | --- |
| 15 on 0.12 core | 10,000 | 0.15 | 362 | 0.98 | 907 | 965 |
| The same | 3,000 | | | 0.98 | 920 | 965 |
| 15 on uplinks of 8 Mbit/s | 12,000 | 0.10 | 276 | 1.00 | 2,528 | 2,630 |
| The same | 8,000 | | | 1.00 | 2,632 | 2,630 |
| 15 on 8 Mbit/s both ways | 12,000 | 0.15 | 343 | 1.00 | 2,143 | 2,140 |
| 150 on 0.12 core | 10,000 | 0.04, in those trials | 47 | 1.00 | 1,196 | Not measured |
| 150 on uplinks of 30 Mbit/s | 60,000 | | | 1.00 | 5,490 | Not measured |

Among 150, a slightly earlier build gave 0.83 and 0.88 blocks a second, so single runs there vary. Without the cure of the fourth loop, those machines stayed at 0.25 to 0.40.
Links among 15 reach four fifths of their roofline. Among 150 they reach under half, since small shards carry many names and only small validators help.

These ran on builds from the middle of the work, to see that no constant fits only one case:

| Simulated | Offered | Blocks a second | Saved a second | The old code, at its best |
| --- | --- | --- | --- | --- |
| 15 on 0.4 core | 20,000 | 1.00 | 6,339 | 6,085 |
| 15 on one core | 50,000 | 1.00 | 18,054 | 19,088 |
| 7 on 0.1 core | 20,000 | 0.99 | 1,488 | |
| 4 on 4 Mbit/s | 12,000 | 0.99 | 907 | |
| 50 on 12 Mbit/s | 30,000 | 0.93 | 2,932 | |
| 15 on 8 Mbit/s, blocks of 250 ms | 12,000 | 2.80 | 992 | 1,044 at 2.4 blocks |
| 15 on 0.5 core, blocks of 250 ms | 30,000 | 2.85 | 3,393 | 4,464 at 2.2 blocks |

Real processes ran once each, on a busy machine. "Before" was measured with the prototype, on another day.

| Real processes | Offered | Before: blocks a second | Saved a second | After: blocks a second | Saved a second |
| --- | --- | --- | --- | --- | --- |
| 16 validators on 8 Mbit/s | 13,000 | 0.12 | 216 | 1.02 | 2,572 |
| 30 validators on 0.12 core | 16,000 | 0.55 | 863 | 0.97 | 3,750 |

The second row also gains from [faster hashing](hashing-on-intel.md).

| Simulated p99, ms | Seeds | Before | After |
| --- | --- | --- | --- |
| Calm | 4 | 1,339 | 1,341 |
| 30% of the power freezes | 4 | 2,023 | 2,019 |
| A burst to 20,000 tx/s | 4 | 1,423 | 1,415 |
| 30% of the power withholds | 20 | 2,999 | 3,318 |

One seed of the last row ranges from 2.2 s to 5.2. So that rise may be noise, but it was not ruled out. This change alone gave 3,003 over twelve seeds.

## What each change gains

Each row takes one change out of a nearly final build, without the cure of the fourth loop. Two seeds, 15 validators, blocks and transactions a second.

| Without | 0.12 core, 10,000 offered | 8 Mbit/s both ways, 12,000 offered |
| --- | --- | --- |
| Nothing taken out | 0.95 and 937 | 1.00 and 2,072 |
| Credits | 0.80 and 619 | 0.95 and 1,468 |
| The measured uplink | The same | 0.05 and 94 |
| The late leader's smaller block | 0.88 and 1,046 | 1.00 and 2,125 |
| Two thirds of the cores, in place of timing the checks of forwards | 0.88 and 882 | 1.00 and 2,211 |
| Small parts on slow links | The same | 0.98 and 1,917 |
| Passing over busy helpers | The same | 1.00 and 2,118 |
| Repair on evidence | 0.98 and 926 | 1.00 and 2,111 |
| A door of once the spare room, not four times | The same | 1.00 and 2,103 |

The last three gain nothing among 15. Among 50 on 12 Mbit/s, with one seed, the build saved 2,540, against 2,176 without passing over busy helpers and 2,420 with the old repair.
The narrower door only shortens queues.

## What failed, and wrong guesses

- **Credits and a correct window still gave 0.18 blocks a second on links.** Repair on evidence and the choice of helpers made it 0.32. Small parts and the late leader's rule together made it 1.00.
- **The limit on a backlog could not go.** Without it, four ledgers on one core had a p99 of 2.2 to 2.7 s as a region returned, against 1.27. A backlog now has credit of its own, up to half of a block
  where it had a quarter. That gives 1.29 s, and saves 11,100 a second against 8,800.
- **One source for a lost shard is too few.** Under withholders the p99 rose from 3.1 s to 3.6. So once a neighbour and the leader have failed, three peers are asked 50 ms apart, until the part is whole: 3.0 s, over twelve seeds.
- **Timing the checks of forwards was a trap.** A coming leader looked slow, made a small block, and looked slower still. Blocks fell to 44 KB where 140 fitted.
- **Small grants cost more than they share out.** Grants of a sixteenth of a block saved 746 a second on full machines, and a quarter with larger messages 891.
- **Probing in every block** took a tenth of a full machine. A calm node now probes once in 32.
- **Eight members that asked and sent nothing emptied a block,** as a unit test showed. Unused credit now counts 16 times against its owner at that leader's later turns. A node that gets no credit while blocks have room
  sends its share anyway. By arithmetic, such members can still hold a ledger to about two fifths of its window until each leader has met them. No simulated adversary does this yet.
- **Slow helpers were doubted as withholders,** until a leader among 150 dealt shards of 30 KB to the few that were left. On slow links a missing shard now casts no doubt, so real withholders are not avoided there.
- **Large validators are seldom helpers,** so they never measured their links, and their offers made the quorum. They now send padded probes until they have a figure.
- No copies near the cutoff in full blocks, longer pauses between forwards, an early last part and a whole window after a skipped round gained nothing, and were dropped.

## The count

Gone are `usualOffer` as a floor, `thinOffer`, `floorRate`, `Choke` with its timer, `IsUplinkFull`, the allowance of four times the spare room, and the backlog's allowance.
Three messages came: `Demand`, `Credit` and `Probe`.

**The durations did not fall.** One timer went, the wait before a choke. One came, the step at which a leader grants. One named duration came, `jitter`, and about ten spans that are fractions of the period or of `LongestTrip`.
The old code had no controller, so there was little for this one to replace. The code grew by about 820 lines.

## A backlog in the least block

With the floors gone, an exam of four validators on 1 Mbit/s broke the simulator's check of fair turns: 21 blocks "with room" passed an accepted transaction by. The check took any block under 64 KiB to have room,
which was the old floor. So the first guess was that only the check was out of date. It now also asks whether the uplink could send that block three times, which changes nothing from 2 Mbit a block upward.

That guess was half wrong: all of 24 seeds still failed. The least window is 32 KiB, a backlog could fill half of it, and the exam's transactions weigh 14 KB. So each block held one, where the link carries two.
A backlog may now fill at least 32 KiB, which doubles what that ledger saves. Windows of 64 KiB and more are as before.

The entry nodes still accept about 70 blocks' worth there, in the first seconds, before any uplink has been measured.

## Timed in turn with 0.3.0

Three runs each, in turn, on a 32-core AMD EPYC (family 25, model 1), at `bafcb512`, which also has [bounded control traffic](bounded-control-traffic.md) and the signer. The four cases ran at once, on separate cores.
[Performance](../docs/performance.md#overload) has the set-up.

| Case | 0.3.0: blocks/s | tx/s | Now: blocks/s | tx/s |
| --- | --- | --- | --- | --- |
| Full links | 0.08, 0.08, 0.12 | 227, 155, 216 | 0.99, 1.00, 1.00 | 2,535, 2,626, 2,607 |
| Full machines | 0.76, 0.90, 0.92 | 1,384, 2,751, 2,685 | 0.97, 0.98, 0.99 | 2,122, 2,331, 2,620 |
| A busy host, with a blackout of a second | 0.98, 0.83, 0.92 | | 0.98, 1.00, and one without a figure | |
| A busy host, where a fifth restart | 0.65, 0.52, 0.54 | | 0.80, 0.78, 0.70 | |

- On full machines the pace is steadier, but the median run saves 87% of what 0.3.0's does.
- The run without a figure printed 0.00 blocks a second beside a longest gap of 2 s. Those contradict each other, so a garbled sample of the metrics is likely. Its samples were not kept.
- **The busy hosts are not equal.** Each gets four thirds of its own calm work, and that work has grown from 3.3-3.7 to 3.9-4.2 cores for 300 nodes. So the new code had about a fifth more processor time.
  The signer accounts for part of it: a supervisor with two ledgers went from 0.004 to 0.010 cores. Idle blocks have become dearer, and are yet to be made cheap.
