# Where the time goes after the pipeline's first changes

This follows [the first table](where-the-time-goes.md). It is of **four validators on one machine, with no distance.** None of these changes has run on 150 machines yet.

## In turn with release 0.5.0

Four validators shared 16 cores of a quiet AMD EPYC, and the load had 16 others. Each rate lasted 7 s, the first 2 leading up to it. Loads were Zipf over a million accounts, and every audit passed.

    STEP=7 scripts/highest-rate.sh bin 0-15 16-31 1 100000:280000:30000

| Highest rate within a p99 of 1.5 s | Three runs of 0.5.0 | Three of the new code | Steps between rates |
| --- | --- | --- | --- |
| One ledger, at `10689099`, without AVX-512 | 60,000; 80,000; 80,000 | 130,000; 190,000; 160,000 | 20,000 and 30,000 |
| 13 ledgers, at `1b528d8f` | 78,000; 130,000; 104,000 | 130,000; 130,000; **under 130,000** | 26,000 and 39,000 |

| µs of processor time for a transaction | 0.5.0 | The new code |
| --- | --- | --- |
| One ledger at 100,000 (two runs of 0.5.0) | 22.3 and 23.9 | 17.6 to 22.3 |
| One ledger at its highest rate | 20.7 to 23.5 | 16.0 to 19.0 |
| 13 ledgers at 130,000 (two runs of 0.5.0) | 28.7 and 32.7 | 26.9 to 31.1 |

**One ledger doubled, and thirteen gained nothing that these runs can show.** One ledger used to stop with two of each validator's four cores idle, and now stops with about one. So its gain is mostly overlap.
Thirteen ledgers were already stopped by full cores, and a transaction there costs nearly what it did. In the worst new run, the host kept the machine's cores waiting for 13 s in all, against at most 3.4 in the others.
A validator took 1.6 to 1.9 GiB at 100,000 on one ledger, where it took 1.0 to 1.1.

## One ledger at 130,000

This is one run at `dd42415f`, with 12 cores of an Intel Xeon (Emerald Rapids) for the four validators. Tests ran on the machine's other cores. The window is 5 s, so it has only five blocks.

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| tx/s | 130,000, the highest tried | 601,000 | Three cores, 4.3 µs for a signature, and 16 rounds of SHA-256 at 44 ns |
| A typical wait, ms | 795 | 500 | Half an interval, with free computing |
| The slowest 1%, ms | 1,455 | 990 | |

| Stage of the median block | Half, 90% and the last, ms from its stamp | The first 90% spent |
| --- | --- | --- |
| Has the header and the body | 74, 77, 77 | 84 ms waiting for the header |
| Has run it | 98, 119, 119 | 37 ms computing |
| Has signed its prepare | 104, 125, 125 | 5 ms flushing and signing |
| Has both certificates | 126, 126, 126 | 13 ms waiting for votes |
| Has flushed it as final | 137, 146, 146 | 13 ms on disk |

Of its three cores the median validator spent 1.84 computing, 0.15 in the kernel and 0.01 waiting for the disk, and 0.97 were idle. Among four there is no tail: the last was at most 19 ms behind, and in four blocks of five it lost that while flushing.
Three of the five blocks were bounded by the leader's time to check forwards, and in two nothing more waited.

## What stands in the way

1. **A transaction takes 15.6 µs, and its limit is 5.** That alone decides the rate of thirteen ledgers. [The pool's](a-flat-pool.md) and [the worker's](a-worker-that-only-runs.md) entries say where it goes.
2. **Small batches cost more.** The same rate costs 27 to 31 µs over thirteen ledgers, and 18 to 19 on one. That was not profiled.
3. **The leader's checks bound a large block,** while a third of the cores are idle. The leader still admits each forward to a second pool, and no block runs before its parent is final.
