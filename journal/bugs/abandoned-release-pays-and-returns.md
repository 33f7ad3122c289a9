# A transfer was both paid and returned, if the block that released it was given up

Found by an independent tester (a model).

**How it showed.** A transfer of 500 was saved just after a stall. The provider read the next block, which was then lost and abandoned by force. The sender got the 500 back, and the recipient kept 500 too.
A test showed that the provider, in the same position, paid twice.

**Cause.** A ledger assumed that no reader could have taken [what it withheld](../withholding-after-a-stall.md). One can, from a block that released it and was given up. Counts alone cannot tell that from a used number.

**Fix.** A reader records the time of the block from which it last took a transfer, and proves it with its counts. A withheld transfer that is no younger was taken itself, and is confirmed.
Each stall now renews the time from which counts must be. The provider releases older transfers meanwhile, so they still move if every block is late.

**Not chosen.** To confirm all that was withheld before a second stall would lose a transfer with a used number, if a plain stall followed the forced one. To release one block later would fail if two blocks were lost.

**Tests.** `TestATransferIsPaidOnceIfTheBlocksThatReleasedItAreAbandoned` failed before, for a consumer and for the provider. `TestASecondStallHidesNoUsedNumber` and `TestTransfersGoOnWhileEveryBlockIsLate` guard the fix.

**Cost.** One value for each sender, in the state and in each proof. A reader on rules before version 6 records no time, so what it took from such a block [can still be paid twice](older-reader-paid-twice.md).
