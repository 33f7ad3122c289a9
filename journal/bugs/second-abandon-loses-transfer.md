# A second block that was given up by force lost a transfer

Found by reasoning (by a model), and then shown in one process. It was not run on real processes.

**How it showed.** A consumer gave up a block that the provider had read, and its next transfer got a used number. The block that returned that transfer was read and given up too.
The transfer was then called delivered, and nobody had the funds. The provider lost one in the same position, if the consumer had taken only a part of its queue.

**Cause.** A reader kept only the time of the block from which it [last took a transfer](../withholding-after-a-stall.md). Taking the next one moved that time past the transfer with the used number, which then looked taken.

**Fix.** A sender notes when it passes over used numbers. A reader that sees such a note keeps its old count and time as a break, before it takes more. A transfer is judged by the first break that counts its number.
The provider moves its queue along at each break, as the lost block had done. A proof that leaves the note out makes a break too, since a break is true whenever it is made.

| Option | Why not |
| --- | --- |
| Refuse a second `abandon --force` until the counts are compared | The ledger makes no block in which to compare them, so it would stay stopped |
| Keep a break at every pause between transfers | It needs no note, but a quiet link would push out the one that matters |

**Tests.** `TestATransferWithAUsedNumberIsReturnedThoughTheBlockThatReturnedItIsAbandonedToo` and `TestTheProvidersTransfersArePaidOnceThoughTheBlockThatMovedThemIsAbandonedToo`. Both fail if no break is kept.

**Cost.** The value in each proof of transfers holds one more time, and a count and a time for each break. A reader keeps the last eight, so nine forced losses in a row, with none sorted out for good, could still lose a transfer.
