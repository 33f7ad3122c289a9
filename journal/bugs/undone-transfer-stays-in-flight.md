# A transfer that a vote had given up was called in flight

Found by an independent tester (a model).

**How it showed.** Validators ended a ledger one block before a transfer. Until a successor launched, `tx show` said `undone`, and both clients said `in_flight`.

**Cause.** They compared a transfer's number only with successors, and not with the recorded end.

**Fix.** If the origin has an end, and its state there lacks the transfer, it never left. `transfer show` also goes by the undone receipt.

**Test.** `web/client/test/transfers.test.ts`. Only the tester's script covers the command, and nothing covers Go's `Track` by itself.

**Cost.** One more query in that case.
