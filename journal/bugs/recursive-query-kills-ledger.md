# One call of a query that recursed without end killed every node of its ledger

**Found by.** An independent tester (a model), who tried to get round the earlier fixes.

**How it showed.** A builder's query took a logarithm by recursion, which never ends for 0. After one `harbor query level 0`, which needs no key and no fee, all four
validators' nodes had died, since the client asks each in turn.

**Cause.** A stack overflow is fatal in Go. It comes at 1 GB, before the 5 s after which [a node leaves a query](known-07-looping-query-hangs-reads.md), and no `recover` sees it.

| Option | Outcome |
| --- | --- |
| Stop it by its work | That already held for a recursion that reads state, which ends with `too_much_work` after 20,000 reads. This one reads nothing |
| Stop it by its depth | Harbor's code gets no turn in which to look, and Go cannot end a goroutine from outside |
| `debug.SetMaxStack` | The node dies sooner |
| Have the client stop at the first node that dies | It would give up on every ordinary crash, and `curl` would still reach each node |
| **Run the query in another process** | Chosen. Only this was built |

**Fix.** `internal/node/queryprocess` runs a builder's own queries in a child of the node, which is the same program with a stack of at most 64 MiB. The child asks the node for each
entry, so proofs, the meter and the 5 s are as before. If the child crashes, the node logs its stack and refuses that call with `failed_precondition`. It sends no proof, since the
builder's client would run the query over it and crash too. A child that was killed by a signal gives `unavailable`, and blames no query. A child ends with its node, even while it loops.
Built-in applications and the queries that every ledger has stay in the node.

**Tests.** `TestARecursionWithoutEndFailsOnlyItsCall`, `TestAQueryAnswersAndFailsApartAsItDoesHere`, and the query `digits` in `TestLaunchingAndChangingConsumers`, on real processes.
The tester's script now passes.

**Cost.** Each read crosses two pipes. A page of 100 entries takes 3.3 ms where it took 0.035 ms (`BenchmarkAPageOf100`, two shared cores of an AMD EPYC), and a query that uses all its work takes about 0.7 s.
A node keeps up to two idle children once it has been asked, of 24 MB resident each, the program's shared pages included. What a query prints no longer reaches the node's log.

**What remains.** [Handlers](recursive-handler-kills-nodes.md) have the same fault. A query that allocates without end [was bounded later](confined-memory-not-bounded.md).
