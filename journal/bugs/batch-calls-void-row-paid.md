# After `abandon`, a batch called a row paid whose block was given up

**Found by.** An independent tester (a model), together with [the reader's fault](cursor-skips-replaced-block.md).

**How it showed.** A row was paid in a block that was then lost everywhere and abandoned. Run again, the batch said `succeeded`, and no run would pay the row.

**Cause.** A run trusted its noted receipts, and asked only whether a takeover had undone them.

**Fix.** A run first reads the results of each block for which it has a receipt. If a row's id is missing there, its transaction is open again. That is sent again, since a later block may hold it, and is replaced only once it is proven to have expired.
If no node gives a block, the rows are shown as `unchecked`.
A home's kept search had the same fault. It is now made again if its last block has another time than the one that was read.

Our first version took a pruned block for one that no node gives, so an old batch failed for ever. The second trusted the note there, even on one node's word, as another independent tester (a model) showed, and on a ledger that had been taken over.

**A pruned block** leaves its header, so each note now has its block's time, which no replacement shares. A note of release 0.4.0 has none. It counts unless the header is empty, as after `abandon`, or later than the transaction's expiry.
Such a row stays `unknown` if the blocks that could hold it are pruned too. **After a takeover,** a run on the successor reads the earlier ledger's blocks in the same way.

**Test.** `TestARowIsNotPaidByABlockThatWasReplaced`, `TestARowIsNotPaidByAReplacedBlockThatHasBeenPruned`, `TestARowIsNotPaidByAReplacedBlockOfALedgerThatWasTakenOver` and `TestAKeptSearchCountsOnlyWhileItsLastBlockStands`.

**Cost.** Running a batch again reads the results of its blocks. Even a finished one needs a node of the ledger. Each note is about 40 bytes longer.

## What no fix can reach

If the ledger is retired and no node gives its blocks, the note still counts. The provider records only the last block, and the headers that lead back from it are gone. So a kept block and a replaced one look the same.

We tried calling such rows `unchecked`. Then every batch that had paid a row on a ledger whose nodes have since gone failed for good, and paid none of its other rows on the successor. `TestARowThatStaysOpenLeavesNoKeptRowUnchecked` failed.
That harms every such payer, where the bug needs an abandoned block as well, and a payer who did not run the batch again while a node was left.
