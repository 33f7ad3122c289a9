# A delivered transfer was called in flight once its destination fell silent

Found by an independent tester (a model).

**How it showed.** The destination's nodes were paused just after a delivery. Both clients then said `in_flight`.

**Cause.** A silent destination was taken for one that lacks the transfer, unless the provider had heard of the delivery, which it does only later.

**Fix.** Both clients say `unknown`. Go's `Await` goes on waiting.

**Test.** `TestADeliveredTransferIsNotCalledInFlightWhenItsDestinationFallsSilent` in `client`, and `web/client/test/transfers.test.ts`.

**Cost.** A transfer that really waits for a destination that is down is `unknown` too.
