# Each read of a saved transaction killed the node, if its marshaler recursed

**Found by.** An independent tester (a model), who tried the newest fixes to builders' ledgers.

**How it showed.** A builder's enum had a `MarshalText` that recursed for an unknown number. No handler called it, so a transaction with such a number was saved.
Each `GetTransaction` or `GetBlock` then killed the node that it asked. One `harbor tx show` failed over and killed all four, with no key and no fee, as often as anyone liked.

**Cause.** The node made `arguments_json` with the builder's marshalers in its own process. [An earlier fix](one-argument-makes-block-unreadable.md) caught their panics, but nothing catches a stack overflow.
A marshaler that looped would have held the workers that all reads share. `GetApplication` had the same fault: the description calls the marshaler of a list of pairs.

**Fix** (`queryprocess/show.go`). Both run in a child process, as queries do. A crash leaves out that operation's arguments. A child that is still at work 1 s after the read arrived is ended, and the read is answered without the remaining arguments.
That limit is new, since a query's 5 s is longer than clients wait. The description has the query's limit. These reads have two workers of their own, and time in the queue counts, so the waits behind a loop do not add up.

Putting the transaction in quarantine would have cost one death of each node for each such transaction, and would not have helped against a loop.

**The rest of its kind.** Outside a block and the child, a node still runs `Check`, `FirstRules` and `Spending` when it admits a transaction. Those are watched and quarantined, and are part of [the open bug](recursive-handler-kills-nodes.md).
A builder's own `tx show` ran the marshalers itself, and died of such a transaction with a stack of 1 GB. It now uses a child too, and leaves out the arguments after a crash or 10 s. The test on real processes showed that first.
A tester then found that it left them out in silence. It now says so on standard error, which the same test requires. A loop is tested with a short deadline, and not through `tx show`, which would take 10 s.
A Go program that calls `ToJSON` still runs them itself.

**Tests.** `TestAMarshalerThatRecursesOrLoopsCostsOnlyItsArguments` and `TestAnApplicationIsDescribedApart`, and `TestASavedTransactionIsReadThoughItsMarshalerRecursesOrNeverReturns` on real processes.
The tester's script showed 13 deaths before. Afterwards it counted one for each node, which was the child's stack in the node's log; the nodes' process ids had not changed.

**Cost.** On a builder's ledger, up to two more child processes, and a round trip to one for each operation shown. A very busy node may leave out arguments that it could have shown; they were never proven, and the transaction's bytes are always there.
`api.Transaction` takes a function in place of the application.
