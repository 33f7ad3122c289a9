# A held node could be rolled back to 0.2.0, which deleted its state

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A network's only validator pruned its blocks. Its operator held the nodes, repointed the program to 0.2.0, restarted and released. That release takes a snapshot of later rules for damaged, and deleted both. No balance could be read again.

**Cause.** The supervisor's guard learned a ledger's rules only from its running node. Operators roll back when nodes are not running.

**Fix.** A node leaves an empty file, `rules-VERSION`, in its folder. The supervisor checks it before a restart, and again at every start of a node.

**What is left.** Nothing of this release runs if 0.2.0 is started by hand, so the changelog's warning stays. Two ways to make 0.2.0 refuse such a folder were looked at, and not built. A file that it takes for a misfitting segment would also mislead every tool that lists `blocks-*`. Another name for snapshots would break those that read `state-HEIGHT`.

**Test.** `TestAHeldNodeIsNotGivenAProgramThatLacksItsRules`.
