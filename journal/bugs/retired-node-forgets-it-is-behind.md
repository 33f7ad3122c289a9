# A retired ledger's node forgot at a restart that it was behind

**Found by.** A model, by reading, while it mended [another restart](retired-after-restart.md). It was then shown on a devnet.

**How it showed.** A node lacked a retired ledger's last blocks, had heard its peers claim them, and so answered no query. Restarted alone, it said that it had caught up, and served its older state.

**Cause.** What a third of the power had claimed was held only in memory. A live ledger's node must hear its peers again before it answers, but a retired ledger's need not.

**Fix.** The file `closings` also keeps that a block after the node's own was claimed. It keeps only the next height, so a false claim by an old set binds a node for one block, and not for ever.

**Test.** The end of `TestANodeThatLacksARetiredLedgersLastBlocksPassesNothingOffAsFinal`.

**Cost, and limits.** A write each second while a retired ledger's node catches up. If the claimed block is lost for good, a restart no longer makes the node answer; deleting `closings` does.
A node that has never heard of a later block, or that dies within a second of hearing, answers from its own height. Each answer gives that height, and only closings prove it the last.
