# Timing the release in turn

The manual mixed figures from a quiet machine and an overloaded one, taken at many commits. Everything that fits one machine was timed again on
idle virtual machines with 32 AMD EPYC cores (Zen 3, no AVX-512) and 128 GiB. [The manual](../docs/performance.md#one-machine) has the results.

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

All 21 restarts took either 1.4 or 2.4 s. They were 17 s apart, so each came at the same moment between two blocks, and other moments will give other times.

No idle machine with AVX-512 was at hand, so the manual's Zen 5 signatures are from `9bf2316`. At that commit the vector code saved a quarter of a loaded node's time:
72 ms a second against 96 for payments, and 82 against 106 for items. Nodes have become cheaper since, so the manual no longer gives those figures.
