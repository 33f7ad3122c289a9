# Rented machines in the simulator, and a table of hard cases

## The problem

Release 0.5.0 ran on 150 virtual machines of four cores (AMD Zen 3). With 13 ledgers at 4,000 tx/s, their p99 was 3.3 to 5.2 s, where the simulator gave 1.4.
Its machines were alike and had their cores to themselves, and a leader paid nothing for its pool. Every seed also had the same order of leaders, so no seed showed a long run of faulty ones.

## What was added

`--machines rented` adds these to [the usual prices](simulated-costs.md). All prices are now in `internal/lab/sim/prices.go`.

| Cost | Value | From |
| --- | --- | --- |
| Time that hosts steal | 50% on 3% of the machines, 25% on 15%, and 7% on the rest | The real ones lost 0.1, 0.5 and 1.8 cores at the median, the 90th percentile and the worst |
| A transaction that is run | 5 µs more | Fitted to the real machines' busy cores |
| A message, at each end | 20 µs more | Fitted likewise. The links were tunnels on the same cores |
| A transaction that is forwarded to a leader | 6 µs, in the engine's loop | Fitted to the rate at which one ledger stops |
| A job's wait when every core is taken | 12 ms on average | A guess. The simulated scheduler otherwise shares cores at once, which no real one does |

## Against the real machines

The simulated figures are of release 0.5.0's engine, with 15 validators that stand for 150, and one seed.

| Load, tx/s | Real: p99 of the worst ledger, s | Saved | Busy cores | Simulated: p99 | Saved | Busy cores |
| --- | --- | --- | --- | --- | --- | --- |
| 13 × 2,000 | 1.52 | 26,000 | 1.72 | 1.39 | 25,900 | 1.84 |
| 13 × 4,000 | **5.2** | 50,200 | 2.61 | **1.86** | 52,300 | 2.95 |
| 13 × 6,000 | endless | **48,200** | 2.75 | 6.9, of what was accepted | **67,400** | 3.47 |
| One at 20,000 | 1.42 | 20,000 | 1.29, with 12 idle ledgers | 1.48 | 19,900 | 0.86 |
| One at 40,000 | 6.3 | 40,000 | 1.87, likewise | 20 | 28,100 | 1.26 |
| One at 80,000 | endless | 41,000 | 1.78, likewise | 13, of what was accepted | 25,700 | 1.16 |

So it now breaks at the same loads, but **it is still too kind to 13 ledgers, and too hard on one.** Two fits were tried, and we stopped there.
The first had no wait for a core, 8 µs for a transaction and 14 for a forward. It gave 1.47 s at 13 × 4,000, and one ledger saved 20,000.

What is missing is probably that 15 validators have no small ones: the busiest simulated machine used 4% more than the median, and the busiest real one 27%. That was not tested among 150.

## The table

`harbor-lab sim table` gives each case a part of the capacity, which it extrapolates from two light loads. A rate in tx/s would mean something else after each change of prices.
The seed draws the order of leaders there. Other exams do so only with `--vary-leaders`, since the tests' recorded seeds would otherwise no longer play the cases for which they were kept.

The extrapolation is a little generous. With 13 ledgers on one core, 85% of it keeps 94% of the core busy, since a block needs more parts and messages as it grows.
