# Pruning nodes with new disks could not prove a retired ledger's genesis

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** Four validators that prune moved in turn without `data/`, after a ledger's retirement. `harbor query` then failed with "this node has not fetched block 1 yet", until the nodes were restarted.

**Cause.** A client proves a genesis by block 1, and turned to the chain of headers only if a node had pruned that block. A node that begins from a peer's snapshot prunes at its next block, and a stopped ledger has none. So it called block 1 not yet fetched, though no peer had it.

**Fix.** Both clients also try the chain of headers when block 1 is unavailable. If that fails too, they report the first failure. To prune after a snapshot was rejected: it deletes data, and helps no node whose peers alone prune.

**Tests.** `TestAGenesisIsProvenByANodeThatHasOnlyTheHeaderOfTheFirstBlock` and `web/client/test/genesis.test.ts` failed before.

**Cost.** A few more calls when a node cannot give block 1.
