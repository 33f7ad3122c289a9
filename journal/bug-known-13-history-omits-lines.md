# `history` can lack lines if its node lies

This bug is open.

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it shows.** A proxy dropped two blocks whose lines cancel, and the command succeeded without two of bob's three payments.

**Cause.** Nothing in the state commits to an account's events. The client can only check that the lines add up to the proven balance.

**What was tried.** The cure is a count of events in the state, which the client proves with the balance. The ledger's half of it was built in two forms, each writing once for each count in a block,
and run through `BenchmarkBlock/payments` under version 4 of the rules. These are single runs on a busy AMD EPYC, so only the ratios mean much.

| Count | Processor time for a payment | Ending a block of 2,000 | State |
| --- | --- | --- | --- |
| None | 7.1 µs | 2.5 ms | |
| One for each account | 12.1 µs | 11.7 ms | An entry for every address that was ever named, for good |
| One for each of 65,536 buckets of accounts | 11.6 µs | 9.7 ms | Bounded |

Neither was kept. Each adds about two thirds to the cost of running every payment on every validator, and makes four times as long the step that finality waits for.
A count for each account can never be deleted, or a liar could drop all between two empty balances. So anyone could fill the state, or a node's memory, by moving one coin through fresh addresses.
With buckets the client must read its neighbours' events too, and one bucket holds the fee pool, which every transaction names. Neither proves anything of blocks from before the change.

These were weighed by reading:

| Cure | Why not |
| --- | --- |
| Read every block's results | That is `harbor events`, which exists and is complete. `history` exists to avoid it |
| Compare several nodes, or have validators sign | Most users have one node with an index, their own. Validators keep none |
| A root of the counts for every 1,024 blocks | It keeps little in the state for good, but needs a new index on disk and a proof for each such span. It is the next thing to try |

**Test.** `TestAHistoryWithoutTwoLinesThatCancelIsRefused` is expected to fail. The manual states the limit.
