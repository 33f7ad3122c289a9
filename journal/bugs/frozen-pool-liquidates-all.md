# An issuer could freeze the lending pool, and then liquidate its borrowers

**Found by.** An independent tester (a model), while trying to break [the first fix](frozen-borrower-is-liquidated.md).

**How it showed.** With the pool frozen, every repayment failed while interest ran. The issuer unfroze it and liquidated in one transaction, and gained 50,000,007.

**Cause.** A loan's clock stopped only for a freeze of its borrower, or a pause.

**Fix.** Under version 6 of the rules an issuer cannot freeze an application's own account. Timing such a freeze as a pause would have served only lending.

**Test.** `TestThePoolCannotBeFrozenSinceNobodyCouldRepay`.

**Cost.** To stop an application, its issuer must pause.
