# A worker that only runs

All figures are from an Intel Xeon (Emerald Rapids) virtual machine. Other work shared its memory and its caches, and equal runs differed by up to a fifth.

## The problem

One goroutine, the worker, ran a block's transactions, hashed the state, hashed the results, encoded the body and packed the log, one after another. A study of release 0.5.0 found that this stopped a ledger at 106,000 tx/s on Zen 5, with cores idle.
Here a profile of a node gave it 4.8 µs a transaction: 2.6 for running with results, 1.3 for the state's hashes and 0.75 for packing.

`BenchmarkWorker` in `internal/engine/execute` repeats that without a network. It runs and saves blocks of 150,000 payments among a million accounts, drawn by Zipf's law. With a **backlog** all parts are there at once. **Streamed,** each of 40 comes when the last is done, so the worker also hashes ahead.

    GOEXPERIMENT=simd go test ./internal/engine/execute -run xx -bench Worker -benchtime 4x

## The roofline

Only what the next transaction may depend on must be serial. The prices are the study's: 35 ns for a round of SHA-256, and 11 ns for a miss of the cache that overlaps others.

| µs a payment | Floor | In a node at 150,000 tx/s, after the first six changes | On the worker? |
| --- | --- | --- | --- |
| Running, with ids and encoding the result | 0.2 | 2.0 | Yes |
| The state's hashes | 0.15 | 1.1 | Its share of the threads |
| The results' tree and the body | 0.3 | 0.4, and 0.1 for the body's hash | No |
| Packing | 0.05 | 0.7 | No |
| **The worker** | **0.2** | **2.75** | |

So the worker is busy for 41% of a second at 150,000 tx/s, and could run about 360,000.

## What each change gained

Each row adds to the one above, on eight cores, in one run of four blocks. Every row reached the same roots.

| Change | Worker's µs, backlog | Streamed | ms from the last part to the header | ms to save |
| --- | --- | --- | --- | --- |
| Before | 4.73 | 8.78 | 48 | 31 |
| The trie is hashed by subtree on all threads | 5.47 | 6.52 | 49 | 39 |
| The body and the results' tree follow on another goroutine | 4.40 | 4.45 | 43 | 39 |
| So does packing | 3.18 | 4.12 | 33 | 25 |
| [Ids are held once](restarting-a-busy-ledger.md) | 3.00 | 3.85 | 32 | 15 |
| A write reuses its read's search, and more is fetched ahead | 2.39 | 3.57 | 31 | 18 |
| [No stall in the library's hash](hashing-on-intel.md#the-library-stalls-too) | 2.62 | 3.86 | 33 | 17 |

The first row's backlog and the last row are within the noise. The stall needs a preemption, which eight free cores seldom cause; on three busy ones it was 0.4 µs.
The third row also made a block hash ahead at most eight times, where it had done so after every part.

Two later changes were timed on three busy cores, twice each, as processor time when streamed:

| Change | µs a transaction |
| --- | --- |
| Before | 6.64 and 6.22 |
| The packer fetches its tables' slots 32 at a time | 6.23 and 5.77 |
| A block first hashes ahead at three quarters of the last one's size | 5.38 and 6.21 |

The last gain is not shown by these runs, and is kept for the hashes that it spares: three times in a block, in place of eight.

A last run of the first and the final code in turn, with other work beside them at a low priority, gave the worker 4.98 and 3.63 µs with a backlog, and 7.94 and 4.10 streamed. Processor time was 5.1 and 5.7 µs with a backlog, and 8.0 and 5.6 streamed.
The last part took 47 ms in both. So the gain needs cores that are really free, and a backlog costs no less in all.

Jobs of under 512 transactions, and tries with under 2,048 changes, stay on the worker. So 2,000 tx/s in parts wake no further thread. The other goroutines only compute, and the worker waits for them before it writes, so the simulator stays deterministic.

## The limits of a block

Version 7 of the rules allows 393,216 transactions and 60 MiB, so that a backlog drains at twice the goal. Work and results grow with the bytes at the same slope as before, so no smaller block has changed.
The study found that higher limits gain nothing by themselves.

- A stored block numbered senders that name their account from `MaxBlockTxs` on. Numbers now come in runs of 131,072, which reads every old block and has no end. The prototype stored a block with more senders unpacked, at twice the size.
- A result's proof is now up to 19 hashes long. Clients of 0.5.0 take 18, and answers of 96 MiB. So they cannot verify most receipts of a block of over 262,143 transactions.
- A client let a flooding node hold a call for as long as the largest answer took. That would have doubled, so it is now a bound of its own.

## Not built

| Idea | Why not |
| --- | --- |
| Run the next block while its parent is voted on | Its opening has the parent's attendance, so the rules would change. If a parent is final after 0.35 s, the worker needs 0.41 of the 0.65 that are left. By arithmetic that binds from about 230,000 tx/s |
| Save beside the worker | A save holds it for 17 ms of a second, since the block was written as it ran |
| Hash the body as it grows | The count of transactions comes first, and clients of 0.5.0 check that hash. It is 17 of the last part's 32 ms |
| Run payments in parallel | Every one credits the fee pool, and many touch the busiest accounts. It is the next step above 300,000 tx/s |

Running is still ten times its floor. Its profile is flat: about ten reads and writes through `app.Store`, the undo log, the meter, the watch on handlers and the codec share it.
