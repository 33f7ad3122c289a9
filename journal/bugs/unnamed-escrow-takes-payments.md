# A builder who left an escrow out of `IsKeyless` was not told

**Found by.** An independent tester (a model), by reading the journal.

**How it showed.** Users could then pay into the escrow, and lose the funds.

**Cause.** An address is a hash, so [a ledger cannot see that it has no key](../keyless-accounts.md).

**Fix.** `apptest` fails a test in which the application pays out of an account that is no named user's, and that `IsKeyless` denies. No rule of a ledger can do more, since such an address looks like that of any key that has yet to sign. Ledgers on version 2 of the rules must replay as they ran.

**Test.** `TestAnEscrowThatIsKeylessLeavesOutFailsTheTest`.

**Cost.** A builder who never tests a payment from the escrow is still not told. A test whose application debits a made-up user must get that address from `apptest.Address`.
