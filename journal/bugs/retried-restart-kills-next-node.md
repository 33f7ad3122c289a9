# Each retry of a failed restart took down one more node

**Found** by an independent tester (a model), in the area of operators. It was a regression of [passing over nodes that were down](restart-stops-at-dead-node.md), and was never released.

**How it showed.** With a `peer_listen` that the host lacks, three runs of `validator restart` left 2, then 1, then 0 of 3 nodes signing.

**Cause.** A rolling restart passed over any node that was down before its turn, even one that the run before had taken down.

**Fix.** A node that does not come back keeps its report from before, and the next restart judges it by that. A restart that brings it back clears the report.
The report also suggested never passing over the provider's node. That alone would not protect the ledgers behind a consumer.

**Test.** `TestARetriedRestartStopsAtTheNodeThatItTookDown` failed without the fix.

**Cost.** Such a node blocks restarts of later ledgers until it is mended, held or retired, or they are named with `--ledger`. If it recovers by itself and dies again before any restart, it still blocks them.
The memory ends with the supervisor's process.
