# A deferred `pay` hid a later payment from a batch's search

**Found by.** An independent tester (a model).

**How it showed.** A builder's `pay` booked an order, which `EveryBlock` settled. Later a batch paid the same account the same amount with `harbor-pay`. A second home ran that file, found no such payment, and paid it again.

**Cause.** [A booking absorbs one later movement](settled-pay-counts-for-two-rows.md). The search left out movements that no transaction made, so the booking stayed open and absorbed the batch's payment.

**Fix.** A transaction with a `harbor-pay` settles nothing. A movement that no transaction made closes a booking, and counts for no row.

**What is left, by reading.** A booking that was cancelled can still absorb a movement by another of the builder's operations. No batch signs those.

**Test.** `TestABookingHidesNoLaterPayment`.

**Cost.** A home's `outlays` folder also keeps the movements that no transaction made.
