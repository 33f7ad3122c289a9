# A halted ledger answered no read by its name while the provider was down

Found by an independent tester (a model).

**How it showed.** With all of the provider's nodes down, `balance bob --ledger quill` failed seconds after quill halted, five days before it could be retired. By id it worked.

**Cause.** [The earlier fix](halt-without-provider-answers-nothing.md) gave reads half a `maturity_period` of slack. The check of a name still ended with the lease.

**Fix.** No name passes before a retirement, so that check has the same slack, in both clients. It applies only once the provider has failed to answer.
`tx show` still calls a payment unchecked meanwhile, since that verdict trusts no clock.

**Test.** `TestALedgerThatHaltsForWantOfTheProviderAnswersUntilItCouldHaveBeenRetired` now also asks by name, and failed before. `halted.test.ts` has the case for TypeScript.

**Cost.** One more query. A client whose clock is slow by over half a `maturity_period`, and that reaches no node of the provider, may take a name for its old holder's.
