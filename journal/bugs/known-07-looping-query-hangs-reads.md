# Two calls of a looping query ended a node's reads

Known from reading, and shown on real processes by an independent tester (a model).

**How it showed.** A builder's query looped without touching the state. After two calls from anyone, the node answered no balance until it was restarted.

**Cause.** The query ran on one of the API's two workers, and held it and a pinned state until it returned. Work is metered only where state is read.

**Fix.** The query runs on a goroutine of its own. After 5 s the worker leaves it, takes the state back, and refuses that query by name for as long as the call runs. So each query can leave at most two
goroutines behind. The query reads through a lock and gets copies, since the state's memory is used again after its release. A read after that ends the query.

The limit is a new timer. The node's watch already names a stuck call after five looks, but the server does not depend on the node's watch, and a false alarm costs little here: after a pause
the call returns at once, and the refusal ends with it.

**What remains.** Go cannot end a goroutine, so the loop keeps its core until a restart. A handler that loops still stops its own ledger: to give up on a timer would let nodes disagree on a block.

**Test.** `TestQueriesThatDoNotReturnLeaveOtherReadsTheirWorkers` in `internal/node`.

**Cost.** A goroutine for each query, and a copy of each value that it reads.

**What the first version broke.** net/http recovers a panic only on the call's goroutine. A builder's `MarshalText` ran outside the query's own recovery, so its panic, which used to end one call, would have
ended the node. Reading [another report](one-argument-makes-block-unreadable.md) showed that. The goroutine now hands a panic back, which `TestAQuerysPanicReachesItsCallAndNotTheProcess` holds it to.
