# Each retry of a failed restart took one more node out of work

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** `data` had a typo while another validator was down, so a restarted node ran and never signed. The restart stopped there, rightly. Each retry went one node further, until every ledger had lost its quorum.

**Cause.** The [earlier fix](retried-restart-kills-next-node.md) remembered that a node had been at work, but used that only if the node gave no report. An idle node gives one.

**Fix.** The memory is used unless the node is at work now.

**Test.** `TestARetriedRestartStopsAtTheNodeThatItLeftIdle`.
