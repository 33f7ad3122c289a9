# One passing read error hid a saved block until a restart

**Found by.** Known from [an earlier fix](passing-read-error-loses-headers.md). A developer (a model) showed it on a ledger's only node, with one read failed by `strace`: the block was still absent 70 s later.

**Cause.** A read that failed was taken for damage, and only a peer's copy brought the block back.

**Fix.** The store keeps the place of whatever the disk failed to read, and `Reread` puts it back once it reads whole. The watch on files that are set aside calls it: every 4 s on a node without new blocks, and otherwise every minute, since a bad sector can hold up a disk for seconds.
It reads outside the store's locks, and stops after eight failures. Retrying at each request would have let any client keep a failing disk busy.

**Tests.** `TestBlocksThatAPassingErrorHidComeBackWithoutAPeerOrARestart`, `TestAStoreTellsWhenTheBlocksAboveItsLastCanBeReadAgain` and `TestABlockThatAPassingErrorHidIsReadAgainWhetherOrNotTheLedgerRuns`. On the real node the block came back within a second.

**Cost.** One new wait, the minute. A node with a lasting bad sector and no peer tries it for as long as it runs.
