# `history` could lack lines if its node lied

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it shows.** A proxy dropped two blocks whose lines cancel, and the command succeeded without two of bob's three payments.

**Cause.** Nothing in the state commits to an account's events. The client only checked that the lines add up to the proven balance.

**Fix** (`checkComplete` in `client/history.go`). Before it yields a page, the client reads all results of the blocks that the page covers, which their headers commit to, and finds each of
the account's events in the page. That holds for every currency and every version of the rules, and with a node of any release. It keeps one page of blocks in memory.

**Cost.** `history` now reads what `events --account` reads, less the bodies. After 250,000 payments that was measured at 0.3 to 0.6 s, where the index alone took 45 ms. A loaded ledger has about 24 GB of results
a day, so there it takes minutes for each day. `--trust-index` and `HistoryTrustingIndex` keep the old speed and the old limit, for someone who asks their own node.

**What was tried first.** A quick proof needs a count of events in the state, which the client proves with the balance. The ledger's half of it was built in two forms, each writing once for each count in a block,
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
| A count in the account's balance entry | That entry is never deleted, so the count would have a bound. But events also name addresses that have no entry, such as the recipient of a transfer to another ledger |
| A root of the counts for every 1,024 blocks | It needs a new index on disk, and a proof for each such span |
| Merge the lines of validators with over a third of the power | Validators keep no index, and prune their blocks. `--node` also promises to ask no other node |

No count covers the blocks from before it, so each of these would need the full reading too. They can be added later to make it shorter.

**Test.** `TestAHistoryWithoutTwoLinesThatCancelIsRefused` was expected to fail, and now passes. It also has the node withhold the blocks from the check.
