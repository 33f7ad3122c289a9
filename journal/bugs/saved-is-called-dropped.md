# A node that came by a snapshot called a saved transaction dropped

Found by an independent tester (a model). The same code is in release 0.5.0.

**How it showed.** Four validators saved 36,000 tx/s in quick blocks, while saved transactions were sent again to every node. One validator was wiped. Just after it had taken a snapshot, it
listed 98 of them as `dropped`, which means "left the pool unsaved". The Go and TypeScript clients only try again on that word, but a program that believes it might pay twice.

**Cause.** The state knew the ids, so the node accepted each as a copy and did not pool it. After the next block, the hub found it neither in the pool nor in the log. It did not ask whether the log had every block that could hold it.

**Fix.** Such an id is now listed as `unknown`, as `GetTransaction` calls it. The wait still ends at once. Waiting for the missing block instead would keep a client from a node that has the receipt.

**Tests.** `TestANodeThatLacksASavedTransactionsBlockDoesNotCallItDropped` failed before.
