# Timing the release in turn

The manual mixed figures from a quiet machine and an overloaded one, taken at many commits. Everything that fits one machine was timed again on
idle virtual machines with 32 AMD EPYC cores (Zen 3, no AVX-512) and 128 GiB. [The manual](../docs/performance.md#one-machine) has the results.

## Four programs, 150 validators

`scripts/one-machine.sh busy` ran with each commit's own `harbor` and `harbor-lab`, through `BIN`. The rows ran in this order, three times over, on one machine.
All had 10,000 accounts but the last. Every transaction was saved, and Harbor's audits passed. The worst run is in bold.

| Program | p50, ms | p99, ms | A consumer node, ms of CPU a second | Its memory, MB |
| --- | --- | --- | --- | --- |
| `1f1daad`, the baseline | 995, 959, 959 | **1,511**, 1,487, 1,471 | **93.5**, 85.9, 85.9 | 51 |
| `5d3b21d` | 711, 707, 703 | **1,295**, 1,287, 1,271 | **67.3**, 66.9, 67.2 | 56 |
| `02da08c` | 607, 599, 603 | **1,103**, 1,095, 1,103 | **45.3**, 42.1, 44.0 | 70 |
| CometBFT v0.40.1 | 4,264, 2,670, 2,648 | **6,276**, 3,628, 3,733 | **191**, 181, 181 | 273 |
| `02da08c`, a million accounts | 611, 603, 611 | **1,111**, 1,103, 1,111 | **51.8**, 47.3, 47.7 | 184 |

The goal was half of CometBFT's p99 and half of its processor time. Harbor's worst run has 30% of the p99 and 25% of the time of CometBFT's best.
Memory went the other way: a node takes 19 MB more than the baseline's.

CometBFT had six peers a node, `GOMAXPROCS=1`, `GOGC=400`, 100 ms of gossip sleep and a flush throttle of 30 ms. Its launcher lowered `timeout_commit` to 10 ms, and blocks
still came 2.07, 1.22 and 1.26 s apart. A rehearsal on another machine gave one run each of 1,527, 1,279, 1,103 (`6d1695d`) and 5,665 ms.

## 1,950 nodes

The goal is to start within two minutes, and then make a block a second on every ledger. **The pace is met in one run of six.**
`scripts/one-machine.sh full` ran in turn with `0438178` on two machines, and alone on a third. Every transaction was saved, and every audit passed.

| Machine | Build | Up in, s | Slowest ledger, blocks a second | p50, ms | p99, ms | Longest gap, s |
| --- | --- | --- | --- | --- | --- | --- |
| First | `0438178` | 51, 33, 35 | 0.57, 0.67, 0.63 | 2,719, 2,319, 2,495 | 3,887, 3,679, 4,223 | 2.2, 1.7, 2.0 |
| First | `632df94` | 37, 39, 41 | 0.13, 0.10, 0.17 | 15,807, 12,223, 10,367 | 30,079, 29,439, 24,959 | 17.7, 15.9, 15.2 |
| Second | `0438178` | 42, 35, 35 | 0.63, 0.63, 0.63 | 2,943, 2,527, 2,383 | 6,239, 4,287, 3,807 | 2.7, 2.1, 1.8 |
| Second | `02da08c` | 31, 38, 34 | 0.87, 1.00, 0.90 | 999, 979, 983 | 5,951, 2,079, 4,671 | 5.2, 1.8, 2.4 |
| Third | `04ce707` | 59, 47, 42 | 0.70, 0.67, 0.60 | 2,239, 2,543, 2,543 | 3,375, 8,767, 4,351 | 2.3, 6.1, 2.7 |

`632df94` was far worse than `0438178` in every run, and `6d1695d` made 0.30 blocks a second in its one run. [The cure for skip storms](skip-storms.md) came between those and `02da08c`.
That is ahead of `0438178` in pace and in the median wait. Its p99 is no better, and its longest gap is worse. Those slow heights were not traced.

`04ce707` adds one change to the engine, `697c1c5`, and was slower. But the third machine's host was busy: its cores waited 169 to 329 s in all during a run, against at most 24 s for a pair
of runs on the second. So the two builds then ran in turn on 26 cores of a Zen 5, which they overfill. `02da08c` made 0.57, 0.30 and 0.53 blocks a second, and the later engine
0.40, 0.47 and 0.53. That shows no loss, within a wide spread. All was saved and audited, but p99 was 8 to 14 s, and so was each run's longest gap: a machine that is too small is still slow.

## Features

`5332b62` ran three times, through the command line. Balances were checked after payments, transfers, launches and the batch. `events --account` and `history`
were checked against the whole list of events. Every transaction was saved, and the audits passed. The three Go benchmarks ran side by side, on separate cores.

The earlier figures are single runs on six cores of the same type of machine, so this is no comparison in turn.

| With a million accounts | Earlier | Now |
| --- | --- | --- |
| `devnet up` | 17 s | 11.0, 11.5, 13.3 s |
| Restart until signing | 0.9 to 2.5 s | 1.4 to 2.4 s |
| Wiped node until signing | 1.8 s | **2.5, 2.7, 2.8 s** |
| `consumer launch` | 6.9 s | **10.2, 10.4, 13.0 s** |
| `consumer export` | 2.6 s | 2.6, 2.7, 2.8 s |
| The audit of 250,000 receipts | 13 s | 11.3, 12.3, 12.5 s |

The launch looked like a regression, and is none against `0438178`. In turn on a small idle devnet, that took 9.6 and 9.8 s, and `6d1695d` 9.4 and 9.5 s.
The earlier 6.9 s was not reproduced. The wiped node was not timed in turn.

After `5dd82b2` changed the account index, `04ce707` repeated the restarts, `events`, `history` and the batch three times. No figure moved by much.

All 42 restarts took either 1.4 or 2.4 s. They were 17 s apart, so each came at the same moment between two blocks, and other moments will give other times.

No idle machine with AVX-512 was at hand, so the manual's Zen 5 signatures are from `9bf2316`. At `095991f` the vector code saved a quarter of a loaded node's time:
72 ms a second against 96 for payments, and 82 against 106 for items. Nodes have become cheaper since, so the manual no longer gives those figures.

## Release 0.4.0 against 0.3.0, when calm

The signer moved into the supervisor, and every block now passes a congestion controller. Neither was to cost over 3% of the calm p99. The two builds ran in turn on 32 AMD EPYC cores (family 25), each pair with the same placement of stake:

    PLACEMENT=101 WARM_UP=25 scripts/three-regions.sh bin 150 uneven 2000 30

| Placement | p99 of `603b128b`, ms | Of `f6b15987` | A validator's cores, before | After |
| --- | --- | --- | --- | --- |
| 101 | 1,943 | 1,463 | 0.089 | 0.089 |
| 102 | 1,303 | 1,303 | 0.079 | 0.083 |
| 103 | 1,311 | 1,319 | 0.081 | 0.085 |

Every run saved all 60,000 transactions and passed its audit. An earlier build gave 1,375, 1,271 and 1,295 ms, against 1,375, 1,279 and 1,303. So the first row's gap is noise, and no gain.

The final node code, of `29136fa3`, ran for 20 s at a time on hosts that other tenants kept busy. The host's wait is the processor time that they took. In the first three rows it includes a second test.

| Placement | p99 of 0.3.0, ms | Host's wait, s | p99 of 0.4.0, ms | Host's wait, s |
| --- | --- | --- | --- | --- |
| 201 | 1,335 | 20 | 1,311 | 4 |
| 202 | 1,335 | 1,554 | No report | 2,056 |
| 203 | 1,975 | 795 | 1,943 | 603 |
| 201 | 1,919 | 204 | 1,823 | 161 |
| 202 | 1,519 | 72 | 1,631 | 131 |
| 203 | 1,431 | 48 | 1,455 | 14 |

The missing report is why all three ran again. Its cause is not known, since only the output's last lines were kept. The five pairs differ by -5% to +7%, with a median of -2%.

The second test froze the largest of the 150. As a quick ledger's leader, that gave a p99 of 1,871 and 2,143 ms over the next 10 and 9 s. Its turn came so late that the load ended early, and no audit ran. A third run missed the load altogether.
Release 0.3.0 gave 1,479 ms over 12 s on the quiet host. So on a machine that it fills, a quick ledger does worse in a freeze than one-second blocks do.

## Commands of 0.4.0 against 0.3.0

`scripts/command-times.sh bin 1000000 2000 35` ran three times on `603b128b` and on `ac01440c`, in turn, on 32 Zen 3 cores. [The manual](../docs/performance.md#how-long-commands-take) has every row. These differed:

| Command | 0.3.0, s | 0.4.0, s | Why |
| --- | --- | --- | --- |
| `consumer export` | 2.6 to 3.6 | 1.4 to 1.5 | Not traced. It now streams |
| `tx show` | 0.05 | 0.58 to 0.59 | It waits for a proof of standing |
| `events` | 0.15 to 0.16 | 0.98 to 0.99 | The same |
| `history` | 0.16 to 0.30 | 1.1 to 1.2 | The same |
| `harbor-lab audit` | 11 to 14 | 130 to 152 | See below |

Nobody had timed an audit of a million delegations since the audit began to keep large states in pages. It lists delegators through the provider's query, which seeks afresh for each one,
and each seek read and hashed a page. It now copies the provider's state into memory first, without the balances. The list is kept in memory anyway.

Remembering the last page that was opened would speed up every scan, on nodes too. It was not built, because any goroutine may read a version, and a shared memory would need a lock on each read.
