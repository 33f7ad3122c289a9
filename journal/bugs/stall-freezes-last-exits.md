# After a stall, a ledger's last exits were frozen with it

Found by an independent tester (a model).

**How it showed.** A retiring ledger stalled for 5 s while its relays were down. Bob sent his funds out 13 s before its blocks ended. The provider read the last block, but the transfer stayed in flight until a successor came.

**Cause.** Only the ledger's own later block could release [what it withheld](../withholding-after-a-stall.md), and it had none.

**Fix.** The provider reads withheld transfers itself, unless the one before has a used number. It can tell that from the time of the block from which it last took any. Both clients compare the same times.

**Not chosen.** To withhold nothing while retiring would lose transfers after a forced `abandon`. It would also miss a ledger that has not heard of its retirement.

**Tests.** `TestWhatALedgerSendsBetweenAStallAndItsEndArrives` failed before. `TestASecondStallHidesNoUsedNumber` and `TestAFullPacketOfWithheldTransfersFitsItsLimit` guard the fix.

**Cost.** A withheld transfer takes up to 24 more bytes in a proof. If operators force a block out and the ledger ends before it hears from the provider, a transfer with a used number and those behind it wait for a successor.
