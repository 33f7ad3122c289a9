# A bad sector hid all later blocks of an open segment, and stopped a lone validator

**Found by.** Known from [an earlier design](../setting-files-aside.md). A developer (a model) showed it on a real node, with a zeroed sector in a file that was set aside. That is how the node reads a bad one. The ledger stayed stopped, though its snapshot was newer than the lost blocks.

**Cause.** A scan ended at a frame that had lost both heads, since a search for the next can be fooled by a transaction that looks like a frame.

**Fix.** In a file that is aside, the scan searches on (`blockstore/search.go`). Each block from there on must prove itself: its body and results fit its header, and the set of the nearest block below vouches for its certificate. No vote is taken from that part.

The first form stored every such block at once. But with later blocks in its log, a ledger could no longer give up one that is lost for good. So they wait until the node's snapshot or its peers have brought it that far. A node without new blocks then restarts to take them.

**Tests.** `TestABadSectorHidesNoLaterBlock`, `TestABlockThatIsFoundPastABadSectorMustProveItself` and `TestBlocksAboveALostOneWaitUntilTheNodeCanRunThem`. The real ledger now goes on. No failing device was tried.

**Cost.** Each start checks up to 512 certificates while such a file is there.

**What is left.** If the sector held the only copy of a block after the newest snapshot, no rule can bring that back. Blocks are also lost with the only copy of a set that is new to them.

**The ninth file.** A start also failed once eight files of one name were aside. That cap is gone, and the files are read in the order of their numbers. Deleting the oldest was rejected, since it may hold the only copy of a block or a vote.
The cost is one more file for each bad sector, which each start reads, until its segment is whole or the operator deletes it. So a dying disk can fill up.
`TestAStoreOpensHoweverManyFilesItHasSetAside` failed with the cap. This part ran only on a model of a disk.
