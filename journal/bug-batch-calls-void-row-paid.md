# After `abandon`, a batch called a row paid whose block was given up

**Found by.** An independent tester (a model), together with [the reader's fault](bug-cursor-skips-replaced-block.md).

**How it showed.** A row was paid in a block that was then lost everywhere and abandoned. Run again, the batch said `succeeded`, and no run would pay the row.

**Cause.** A run trusted its noted receipts, and asked only whether a takeover had undone them.

**Fix.** A run first reads the results of each block for which it has a receipt. If a row's id is missing there, its transaction is open again. That is sent again, since a later block may hold it, and is replaced only once it is proven to have expired.
If no node gives a block, the rows are shown as `unchecked`.
A home's kept search had the same fault. It is now made again if its last block has another time than the one that was read.

Our first version took a pruned block for one that no node gives, so an old batch failed for ever. The test for the open case below showed that.

**Not chosen.** Noting each block's hash would need only headers, but the journals of 0.4.0 have none.

**What is still open.** The note still counts if the block has been pruned, as the expected failure `TestARowIsNotPaidByAReplacedBlockThatHasBeenPruned` shows. By reading it also does if the ledger has been taken over, or if it is retired and no node gives the block.

**Test.** `TestARowIsNotPaidByABlockThatWasReplaced` and `TestAKeptSearchCountsOnlyWhileItsLastBlockStands`.

**Cost.** Running a batch again reads the results of its blocks. Even a finished one needs a node of the ledger.
