# 1,950 nodes on one machine: a collapse that fed itself

`5d3b21d` ran `scripts/one-machine.sh full` at 0.8 to 1.0 blocks a second. The new engine [sometimes stopped for good](half-the-cost.md#1950-nodes), and with vector
code on an idle 32-core Zen 5 it did so in the one run that it had, and in two more with part of the cure. The simulator and 150 separate machines never showed it.

| One run each, every row with the changes above it | Up in, s | Under load |
| --- | --- | --- |
| `09ad575` | 60 | 961 of 25,350 saved. 2,850 runnable threads, 7 GiB in socket buffers, and 12,700 new connections a second |
| No limit of 5 s on unacknowledged bytes over loopback; and, dropped from the last row, more patience after slow blocks | 52 | Links hold, but socket buffers reach 12 GiB. Stopped early |
| About 16 validators answer a status with certificates, where all 149 did | 38 | Buffers still grow, to 5 GiB in 20 s, with 2,500 runnable threads. Stopped early |
| Patience, questions and repeats wait as long as the machine's run queue suggests | 39 | **All saved, 0.97 blocks a second, p99 1,983 ms,** 12 MiB in buffers. The audit passed |

**The cause.** To notice that it is cut off, a node whose certificate is overdue asks every validator that it has not heard from. The first engine asked one peer.
Here that is 290,000 questions, and each answer brought votes and up to three certificates of about 7 KB. The machine needed seconds for them, so every ledger's next
certificate was overdue too. The kernel then ran out of socket memory and dropped packets, 335,000 links ended for want of an acknowledgement, and their handshakes took what was left.

**Wrong guesses.** That the handshakes were the cause: they were the last link of the chain. That patience learnt from slow blocks would do: it learns only from blocks that end,
and in a collapse none does. The kernel's count of runnable threads is known at once.

**Not known.** The last change was not run without the two before it, nor without AVX-512, nor more than once. The wide runs came before all three. A validator with 13 nodes on
two cores may pass the threshold when all wake together, and would then skip a dead leader later.

**Since then.** Nodes [ask a few peers at a time](a-way-round-a-cut.md#questions-a-few-at-a-time), and the last two changes of the table are gone.

## The same collapse on separate machines

Two-core machines cannot carry 13 ledgers at 2,000 tx/s: a validator with its tunnels needs 1.6 cores, and such a machine gives about 1.5. At `503366e`, with the meter of the run queue gone, they did worse than
stall. The worst ledger made 0.07 blocks a second and 30% of the load was saved, where `0438178` had made 0.43. One run of 1,950 nodes on one machine in three collapsed too.

The simulator was too slow at 150 validators, so we overloaded 150 one-core machines and counted the messages of each kind. Each row is one run of 45 s, with the changes above it.

| Change | Ledgers | Saved of sent | What remained |
| --- | --- | --- | --- |
| A lock goes to the next leader, not to everyone. Only a `Status` that asks is sent certificates, and a repeated skip is not answered. Taken back | 7 | 9% | Heights took seven to nine rounds, since each began with a patience of 200 ms |
| A skipped round counts toward the median, if its block was opened. Dropped | 7 | 10% | The same |
| A round waits at least as long as the last one's skips took to add up, and repeats no sooner | 6 | 31% | Two or three rounds. The median machine had time to spare, and the largest validators were 5 s late |
| Spare room is doubted after two blocks in a row that lacked most of what was sent. Dropped | 6 | 34% | Forwards still grew to 200 KB/s a node, all of it aimed at the coming leaders |
| A backlog is sent once a height, and not to each round's leader | 6 | 37% | 0.2 blocks a second |

The unchanged engine was not run on these machines, and the third row also has a ledger less, so no gain here is exact. The first change saves 150 MB for each skipped round with a lock, by arithmetic.
After the last row, a backlog's allowance was cut to the node's share of a block. That was measured only [at a region's return](a-regions-return.md).

**The first change, `8f5ffcd`, was taken back.** It showed no gain here or [on one machine](one-machine.md#without-the-meter-of-the-run-queue), and two fault tests failed with it. In one, validators stayed in
round 1 for 10 s. Its three parts were not tried apart. Every later row of the table, and the runs at full size, still had it.

**The doubt about spare room was a rule that a minority could bend.** Two leaders in a row that took nothing shut an honest node's door. The random exam failed on 6 of 500 seeds with it, and four of the six pass without it.

**An outage looked like a slow network.** The first form timed the skips until they made a quorum. When a third lost power for 5 s, the next rounds then waited 4.5 s and more, and the random exam found a wait of 11.6 s.
Now the time runs until half of the power has skipped. The table is of the first form.

**This is eased, not cured.** The offers measure a node's jobs, and here the links are what is full. Leaders' duties fall on the same few large validators that every quorum needs, and a skip from all to all costs as
many packets as a block. [Counting the messages on one machine](skip-storms.md) later found six more causes, and their cures have not been run on separate machines.

## Two-core machines, asked again for release 0.4

Do 150 machines of two cores now keep their pace and shed load, with 13 ledgers at 2,000 tx/s? [Congestion control](congestion-control.md) was built for this. One machine shows it for 30 limited validators and one ledger,
but the collapse came from messages that grow with the set, and from 13 ledgers that share the cores. So it needs 150 machines, for one calm minute of the wide exam.

They keep their pace. In one run of `8ba962d0`, on AMD EPYC (family 25) with AVX-512, the ledgers made 0.87 to 0.98 blocks a second, and the longest gap was 3.6 s. The three audits passed.
Of a minute's 1,560,000 transactions, 72% were saved, from 54% to nearly all on different ledgers. That counts what clients sent again after the load had ended, so it is no sustained rate. The rest were refused until they expired.
The median wait was 7 to 58 s. So two cores are still too few for this load, but they no longer collapse: release 0.2.0 made 0.07 blocks a second on its worst ledger, and saved 30%.
