# Release 0.2.0 at full size

The goals are for 150 four-core machines in three regions, with 13 ledgers at 2,000 tx/s. [The manual](../docs/performance.md#three-regions) has every phase of both placements. The far one
ran `a80ee64`, the near one `fe4698b`, and the burst `ee1ca4d`. [Three corrections](overfull-machine.md#the-same-collapse-on-separate-machines) came between and after them, and none was run again. The last sends locks to everyone once more, as `0438178` did.
Each is one run. All 20.8 million transactions were saved, and every audit passed.

| Worst ledger | Goal | Near | Far | What the traces show |
| --- | --- | --- | --- | --- |
| Calm, p99 in ms | 1,350 | 1,287 | 1,287 | |
| The largest is cut off | 2,000 | 1,423 | 1,631 | |
| 30% freeze | 2,000 | 1,903 | 1,807 | |
| 30% of clocks are wrong | 1,600 | 1,287 | 1,287 | |
| A cable is cut: users in A and B | 2,000 | 1,695 | 1,791 | |
| The same: users in C | 2,500 | **4,079** | **3,471** | For the first 5 s the dead links look alive. C's nodes finish each block 0.5 to 1 s late, and their forwards miss one. The median ledger took 2.2 s |
| A region is not heard | 2,000 | **2,367** | **2,127** | The first height takes up to four rounds. With 32% away, each skip needs nearly everyone else, and so crosses the world |
| It is heard again | 2,000 | **2,511** | **6,175** | Its links return and it catches up while a quorum still needs the largest validator, which runs up to 1 s late. In the far run one ledger's nodes there were 4 s slower to catch up than the rest, which was not traced, and one height took six rounds |
| The far region is cut off | 2,000 | 1,567 | **2,191** | One height took three rounds |
| It returns | 2,000 | 1,511 | 1,695 | |
| Its users are back under 2 s after, s | 10 | **10.05** | **20** | 5 and 6 on the median ledger. The worst was not traced |
| Longest gap, s | 1.8 | **2.3** | **4.0** | The same heights |
| Cores: the median validator | 0.6 | **0.76** | **0.78** | The profile is flat: see [the third](third-profile.md) |
| Cores: the busiest | 0.9 | **1.11** | **1.21** | It leads most |
| Cores: idle | 0.1 | | **0.18** | Region B's median, over 8 s just after the start |
| Mbit/s | 40 | 38 | 36 | |
| Packets a second | 7,500 | | 4,250 | Region B's median, at the network device. The exam's count of 22,000 TCP segments includes the tunnels' own |
| Stake change, p99 in s | 2.6 | 2.4 | 2.5 | |

[A region's return](a-regions-return.md) and [the random exam](random-exam.md) have the designs that were tried for these.

## Quill jumps to 50,000 tx/s

The other ledgers ran at 200, and stayed within 1,287 ms. Quill's p99 was **3,871** in the first 10 s and 1,655 in the next 20, against a goal of 2,000 from the first second. Blocks held 42,000 by the second one.
So the miss is the backlog of the first second, which then gets only an eighth of what is fresh. Among 15 validators, before a backlog was held to that, the same figures were 2,007 and 1,439.

## Quill alone, on one-core machines

`a80ee64`, near placement.

| p99, ms | Goal | `0438178` | Now |
| --- | --- | --- | --- |
| A cable is cut: A and B; then C; then after it heals | 2,000; 2,500; 2,000 | 6,100; 32,000; 8,000 | 1,367; 1,871; 1,287 |
| A region is not heard; it is heard again | 2,000 | 2,800; 4,700 | **2,007**; 1,447 |
| Wrong clocks; ten seconds later | 1,600; calm | 1,900 | 1,343; 1,287 |
| Blocks of 500 ms | 800 | 831 | **1,015** |
| Blocks of 250 ms | 700 | 1,471 | **1,359** |

The figures for `0438178` are from other machines and loads. At 500 ms one block in fifty held a sixth of its transactions, and the rest waited for the next. At 250 ms a block takes about 300: three crossings, and
a leader on one core that starts late and proposes 50 to 100 ms after that. One height also took three rounds. [Short blocks](short-blocks.md) has what was tried.

## Fresh pages

The log and the snapshots now give their cached pages back. The kernel's preparing of pages for files went from 3.1% of a node, among seven validators, to 1.1% among 150. Those are two machines, so the gain is not exact.

## Not run

The three scenarios at full size, and a rolling restart, a replaced machine and power loss on separate machines, have not been run on this engine.
Two-core machines [collapsed](overfull-machine.md#the-same-collapse-on-separate-machines) at `503366e`, and were not tried after the changes that followed.
The engine has since gained [a cure for skip storms](skip-storms.md) and [four for cuts](random-exam.md#what-the-search-found), which no separate machines have run.

## In their place, on one machine

These show that the promises hold among 150 validators, and say little about speed: the nodes shared 22 cores, and the disk with other work. Each is one run of `02da08c` with
`harbor-lab scenario NAME --validators 150 --rate 200`. Every audit passed.

| Scenario | Nodes | Held | Missed |
| --- | --- | --- | --- |
| `update-storm`, three consumers | 600 | All four bounds. 5,000 changes landed in one block, and the backlog of 180 updates in one | The provider's p99 was 2,047 ms, against the goal of 2,000 |
| `slow-consumer`, three consumers | 600 | 100,000 withdrawals were paid in 51 blocks, on time, with no gap over 1.0 s | The other ledgers had a gap of 3.3 s, against 2 s, and the provider's p99 was 2,911 ms. Not traced |
| `evidence-flood` | 1,950 | One exact penalty, and the ban within two blocks | The machine was overfull, at 0.38 blocks a second. The worst consumer's p99 rose from 4.8 to 13.3 s. The provider made no block for 39 s when all its nodes restarted, and 3% of its transactions were not saved |

With seven validators under load, the provider made blocks again 8.6 s after all nodes were killed, against a goal of 8 s. It replayed about 140 blocks. Alone, loading a million
delegations takes about 1 s and that replay 0.85 s, so the rest of the time is not accounted for.
