# A frozen account could spend its balance on others' fees

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** A friend minted items with frozen bob as the payer. His balance fell from 5,100 to 50.

**Cause.** Fees pass a freeze, so that a frozen account can send its own transactions. Nothing asked whose transaction it was.

**Fix.** Under version 6 of the rules, `Authorize` refuses a payer that is frozen in the ledger's own currency, whether its keys or a session signed. A pause stops no payer, since one may be needed to end it.

**Test.** `TestAFrozenAccountPaysOnlyItsOwnFees`, under both versions.

**Cost.** One more read for a transaction that has a payer.
