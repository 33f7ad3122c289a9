# A handler that recurses without end kills the nodes that run it

**This is only about native programs.** In [a module](../launch-by-module.md), such a transaction fails and pays its fee.

**Open, and narrowed.** Found by looking for [a query's fault](recursive-query-kills-ledger.md) elsewhere.

**How it shows.** An operation's handler calls itself for ever, and neither touches the state nor calls `Spend`. The process that runs it dies with Go's stack overflow.
On a devnet all four nodes died together, restarted, and were sent the transaction again: each died 18 times in 75 s. A `Check`, `EveryBlock` or `OnArrival` runs in the node's process too. Each ledger has processes of its own.

**What holds.** A recursion that spends any work fails with `too_much_work` within 4,000 calls. Work is counted, so that is the same on every node.

**What was mended.** A transaction now kills each node at most once. Go's report of a crash shows the arguments of the outermost calls, so the ledger passes a transaction's id as one (`ledger/quarantine.go`).
The node has that report written to a file, and reads it at its next start (`node/quarantine.go`). It does not [admit it again](expired-tx-kills-again.md), nor vote for a block that holds it until a minute after its expiry.
A certified block is always run, [with more stack](deep-tx-kills-replay.md), so no outcome depends on the list and no rule changed. On the same devnet each node died once, and the sender had the reason within seconds.

A record of the running transaction in a mapped file was the other choice. It would blame whatever else was running, and a full disk can kill a process that writes to such a file.

**Why the first death stays.** Each way to survive it fails. These were weighed by reading, apart from the one figure and the compiler's hook.

| Way | Why not |
| --- | --- |
| Recover, or end the goroutine | Go has neither for a stack overflow. The handler never calls Harbor's code, which so gets no turn |
| Raise a fault in its thread, which Go turns into a panic | That is fatal whenever the thread is in the runtime, as it is while its stack is copied. It could also cut a write to the state in half |
| Run handlers in a child, as queries are | A read across processes was measured at about 32 µs, so a block's 600,000 units of work would take 19 s |
| Save the transaction as failed | The depth at which a stack overflows depends on the compiler and the processor. A deep recursion that does end would fail on some validators and succeed on others |
| Count calls | That is the same everywhere, but the builder's code would have to be rewritten or interpreted |
| Have the compiler call a hook in each function, with `-d=maymorestack` | In a small program, a panic from the hook did end such a recursion and was recovered. But it is a debugging flag that each builder would have to pass, and a count of calls depends on inlining, so validators could disagree |
| Refuse the whole operation after a crash | One sender could then turn off any such operation for all, withdrawals included |

**What remains.** A node now [tries each transaction in a child](native-handler-stops-ledger.md#the-second-fix) before it admits it. That misses a fault which needs a later state or time, or the funds of a transaction that is not saved yet.
It also misses what a faulty validator brings, or one of release 0.4.0. Such a transaction pays no fee, and each newly signed one kills the nodes once more. `EveryBlock` and `OnArrival` belong to every valid block, so a recursion there stops the ledger, as a loop does.
A node that the system kills for its memory before the stack reaches 1 GB leaves no report, nor does one run with `GOTRACEBACK=none`.
The file is not flushed, so a power cut or a bad sector can empty it. By reading, that costs one more death for each listed transaction that can still reach the node, which then lists it again. No vote's safety and no result rests on the list, and Go does not flush its report either, so it was left so.

**Tests.** `TestAHandlerThatRecursesAndSpendsNothingLeavesItsProcessRunning` is still expected to fail. `TestATransactionThatOverflowsTheStackIsRefusedOnceItHasKilledANode` runs real processes, and did not end without the change.
`TestTheReportOfAStackOverflowNamesItsTransaction` will fail if a later Go changes its report. `TestAQuarantinedTransactionRunsOnlyInACertifiedBlock` and `TestAHandlerThatRecursesAndSpendsWorkRunsOutOfIt` pass.

**Cost.** Two wrapped calls for each transaction in a block. `BenchmarkBlock/payments` took 6.6 to 8.2 µs a payment, and 6.7 to 7.7 µs before, in three runs each on a shared AMD EPYC.
