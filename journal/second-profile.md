# The second profile

## The problem

Vector signatures, the flat state, one write of each block and the compact wire form had each removed a part of a node's cost.
The goals for a validator with 13 ledgers are 46 ms a second for a loaded node, 7.7 for an idle one, and under 3.5 GiB that stays
flat. So live nodes were profiled again, at `cd61191`.

All figures are from a shared Zen 5 virtual machine that other work kept overloaded. Its speed drifts by a tenth within a
minute, so rival builds ran **at the same time**, each as a devnet of its own. A cost is the time of all of a node's threads as the
kernel counts it, averaged over the nodes, in three windows one after another. Compare only within a table.

## Where the time went

| Share of a node, % | 2,000 payments a second, 30 validators, no clients of its own | Idle, 150 validators |
| --- | --- | --- |
| Signatures | 24 | 25 |
| Hashing the state | 16 | |
| The rest of running a block | 16 | 5 |
| Snapshots | 7 | |
| Packing, writing and flushing the log and votes | 9 | 17 |
| Parsing and the compact form | 5 | |
| Sending and reading | 5 | 13 |
| The scheduler | 4 | 10, and 6 in the runtime's monitor thread |
| The collector | 1 | 4 |
| All, ms a second | 48 | 7.0 |

The first column is from Go's profiler. The second is from `perf`, since Go's does not see the monitor thread. The four
applications differ only in running blocks, where items take about half as long again as payments, and lending and the provider a fifth longer.

Little stood out. `Engine.advance` is 3 to 5% with all that it sends, and a height's schedules and tallies about 1%. A loaded node
allocates 2 MB a second. What an idle node does most is sleep and wake: 100 switches of thread a second, of which 44 were the
monitor's and 9 waits for the disk.

## Each change's gain

A loaded node: 8 validators, a million accounts, 2,000 payments a second, data in memory, windows of 120 s. Each row adds to the one before.

| Change | ms a second | MiB at the end |
| --- | --- | --- |
| `cd61191` | 49.0, 51.1, 50.5 | 244 |
| Snapshots every 120 blocks, with the other work of that quarter hour | 46.4, 48.2, 47.7 | 242 |
| At most 40 MiB between collections | 46.9, 48.8, 47.4 | 203 |
| One line of `/proc/stat`, and the next table's first two changes | 46.1, 47.9, 47.4 | 204 |

An idle node, in windows of 20 or 25 s, with its data on the disk:

| Change | Validators | Before, ms a second | After | Switches a second |
| --- | --- | --- | --- | --- |
| A job's goroutine goes on to the next job, duties share a wake-up, and `/proc/stat` | 80 | 8.25, 8.27, 7.52 | 7.59, 7.81, 7.10 | 100 to 89 |
| A seat's peers are found without hashing its key | 80 | 7.59, 7.81, 7.10 | 7.58, 7.65, 7.08 | |
| Timer slack of 1 ms where it was 0.5 | 60 | 8.24, 7.64, 7.06 | 7.53, 7.37, 6.88 | 88 to 78 |
| Not taken: slack of 2 ms | 60 | 7.49, 7.53, 6.87 | 6.95, 7.07, 6.54 | 88 to 73 |

Slack makes every timer late, and a vote may wait twice as long as the slack for a thread that is in a flush. So 2 ms stays
for crowded devnets. Slack on a machine with cores to spare gained nothing that could be measured, and was left off.

## Snapshots

A snapshot of a loaded ledger is 42 MB: 34 of balances and 8 of the replay guard. Every 60 blocks that made 60 GB a day.

| Option | Verdict |
| --- | --- |
| Raw leaves | Spares the walk, but no byte. A peer still needs chunks that it can check |
| Shared prefixes and no branches in the file | About a quarter smaller by arithmetic, since addresses and ids are random. It needs a new format |
| Files of changes between whole snapshots | Gains only on uneven traffic, and a new node would replay far more |
| **Every 120 blocks, each ledger in its turn** | Half the bytes and half the time, in 20 lines |

Only the last was built. Before, ledgers that became busy together also took their snapshots within the same 30 blocks, so at
the worst moment all had nearly a whole interval to replay. With turns, 13 ledgers average 60 blocks, and never over 71.

**The price is a slower restart.** One validator ran 13 ledgers of a million accounts at 2,000 tx/s for 270 s. Every
process was then killed, and started again on four crowded cores. These are single runs, side by side.

| | `5d3b21d` | `cd61191` | Now |
| --- | --- | --- | --- |
| Blocks between snapshots; GB a day | 90; 40 | 60; 60 | 120; 30 |
| Until every ledger made blocks, s | 12.2 | 6.9 | 9.8 |
| Processor time until then, s | 38 | 23 | 32 |
| Memory of all processes after 3 minutes; at the end, GiB | 2.74; 2.77 | 3.07; 3.11 | 2.59; 2.61 |

Without the vector build, loading a snapshot had become a fifth slower than at `5d3b21d`. The library now gets messages that are
already padded, which took 28% off a branch's hash, and the builder's list of keys doubles where it grew by quarters.
A block on that path showed no gain: 9.5 to 10.1 µs a payment before, and 10.2 to 11.2 after, which is within that hour's noise.

| A million accounts on the library's path, ms | `5d3b21d` | Before | After |
| --- | --- | --- | --- |
| Load | 662, 688, 718 | 611, 754, 756 | 497, 557, 736 |
| Restore from chunks | 1,155, 1,347, 1,372 | 1,254, 1,306, 1,465 | 1,118, 1,176, 1,317 |

A profile of such a restart gave a third to loading and a third to replay. It also showed that a start from the first state, and
any restart under rules version 1, sized the state with a search for each entry. With one walk, a node of a million accounts
starts on 463, 478 and 503 ms of processor time, where it took 888, 965 and 990.

## Memory

No leak showed. The replay guard fills for two minutes, and the collector's headroom multiplies whatever grows. Of a loaded
node's 150 MB of live heap, the state is 115, the history of bodies 13 and the guard 8. Half as much again was headroom, though
the state makes no garbage and takes no time to scan. Bounding the headroom saves 40 MiB a node for about 1% of its time.

**No full hour has been run.** One at 2,000 tx/s, with four validators and a million accounts, ended in its sixteenth minute when other work
filled the disk. Until then, at `cd61191`, the largest node took 213 MiB after one minute, 240 after four and 243 after fifteen.
A second had the bounded headroom and the new turns, and kept its data in memory. It ran for 27 minutes, and saved all 3,240,000
transactions with a p99 of 1,039 ms.

| Minute | 1 | 2 | 3 | 5 | 10 | 15 | 20 | 27 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The largest node, MiB | 179 | 191 | 199 | 201 | 202 | 202 | 202 | 203 |
| p99 of the median second, ms | 1,039 | 1,039 | 1,039 | 1,039 | 1,031 | 1,031 | 1,039 | 1,039 |
| p99 of the worst second, ms | 1,079 | 1,063 | 1,071 | 1,055 | 1,055 | 1,071 | 1,095 | 1,079 |

## What is left

- **Running a block stays at 2.2 times as fast,** against 2.5. `Root` is three fifths of it, and over half of that is waiting for four
  scattered cache lines a branch. Keeping both children's hashes in their parent would make those two adjacent pairs, for 32 MB more a ledger.
- An idle node flushes three times a block, and each flush also writes the file's new size. Writing into space that is
  already there would spare a wait in three, but recovery would have to tell unused space from damage.
- 1,950 nodes on one machine were not run, since no quiet machine was free.

## Wrong guesses

**That copying was 14% of a node,** as a profile from separate machines showed. That node was leaking, so its copies
most likely landed on pages that the kernel had yet to supply. Without the leak copying is 4.5%.

**That the collector and the work at each height would matter.** Together they are 2% of a loaded node.
