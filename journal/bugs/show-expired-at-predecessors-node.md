# A saved payment was called expired at a node of the name's earlier ledger

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** `tx show --ledger quill --node URL`, at a follower of the retired quill, gave `expired` for a payment that had succeeded on its successor.

**Cause.** `namesakesSince` dropped all namesakes if the ledger was older than the transaction. That assumed that a ledger opened by name is the newest of that name. It is not
with `Options.Node`, or once the name has passed on under a running program.

**Fix.** A ledger's age now rules out only earlier namesakes. A later one is ruled out by the provider, or by a recent block. The TypeScript client has no such look-up by id.

**Test.** `TestAPaymentOnALaterLedgerOfTheNameIsNotCalledExpiredAtTheEarlierOnesNode`.

**Cost.** While the provider is down, a stopped ledger that was opened by name calls nothing expired. Its id still serves in a Go program.
