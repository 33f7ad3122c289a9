# A handler that recurses without end kills the nodes that run it

**Open.** Found by looking for [a query's fault](bug-recursive-query-kills-ledger.md) elsewhere.

**How it shows.** An operation's handler calls itself for ever, and neither touches the state nor calls `Spend`. The process that runs it dies with Go's stack overflow.
That was run in `apptest`, and not on a network. A `Check`, `EveryBlock` or `OnArrival` runs in the node's process too. Each ledger has processes of its own.

**What holds.** A recursion that spends any work fails with `too_much_work` within 4,000 calls. Work is counted, so that is the same on every node.

**Why it is open.** Queries moved to a child process, and that does not carry over. A read across processes was measured at about 32 µs, so a block's 600,000 units of work would take 19 s.
The outcome would also have to be the same on every node, and the depth at which a stack overflows depends on the compiler and the processor. A deep recursion that does end could then fail on
some validators and succeed on others. A count of calls would be the same everywhere, but needs the builder's code to be rewritten or interpreted.

**Tests.** `TestAHandlerThatRecursesAndSpendsNothingLeavesItsProcessRunning` is expected to fail. `TestAHandlerThatRecursesAndSpendsWorkRunsOutOfIt` passes.
