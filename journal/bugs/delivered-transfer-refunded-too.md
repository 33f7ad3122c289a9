# A transfer that the provider took again was both delivered and refunded

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Tessel paid a transfer from a block of the provider that was then given up. Validators voted to retire tessel before the provider read the origin again. It returned the transfer, so both sides had the 500.

**Cause.** Only the destination [can tell a repeat](routed-transfer-arrives-twice.md), but the provider decided afresh.

**Fix.** A transfer that may be a repeat is queued even for a ledger that is retiring or retired. That ledger, or its successor, drops it if it has had it.
It may be one if its origin has it as confirmed, or if the destination has read a lost block and the origin has not been heard since that stall.

Queueing for every ledger that has been silent since a stall was not chosen. After any stall, transfers to a dead ledger would then wait for a successor, and not come back.

**Test.** `TestATransferThatWasDeliveredIsNotReturnedBecauseItsDestinationIsRetiredSince` failed before, and the tester's script now holds.

**Cost.** One more read for each packet. After a forced loss, a new transfer in its origin's first packet may wait for a retired ledger's successor.

## What is still open

By reading, the provider still returns a repeat if the issuer has forbidden its currency there meanwhile, or the queue is full. A hostile origin could otherwise pass both checks, by calling its transfers confirmed.
It also does if the origin had not read the lost block, and the destination is not heard again before it is retired. `TestATransferThatWasDeliveredIsNotReturnedBecauseItsDestinationHasDiedSince` is expected to fail.
