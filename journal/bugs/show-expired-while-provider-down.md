# `tx show` called a saved payment `expired` while the provider was down

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** A payment on an earlier ledger of the name, or on another ledger, was `expired` with exit 0. The manual says that it is then safe to sign afresh.

**Cause.** `checkElsewhere` dropped the error of the list of ledgers, and `Holds` gave false for any error. Silence counted as no.

**Fix.** The search (`cli/tx_elsewhere.go`) fails without the list, and unless each ledger of the same name that ran in the transaction's time rules it out from its blocks.
Other ledgers that cannot say are listed, on standard error and in `unchecked_ledger_ids`. Failing for those too would let one dead ledger block every `expired`.
`transfer show` shares the search. In the Go client, `Ledger.Transaction` of a ledger that was opened by name now fails in place of `expired` if a namesake could hold the
transaction, which also covers `--node`.

**Test.** `TestAPaymentIsNotCalledExpiredWhereItsLedgerCouldNotBeChecked` with the real program, and `TestAPaymentOnAnEarlierLedgerOfTheNameIsNotCalledExpired`.

**Cost.** While the provider is down, `tx show` says `expired` only with `--node`. A ledger of another name is still taken at its nodes' word.

**Why a wrong `--ledger` has no fix.** Take a user who names the right ledger while an unrelated one is dead, and a user who names the wrong one while the right one is dead. The id is a hash and an expiry,
so the command gets the same input and the same answers from both. The first is owed `expired`, which is true of the named ledger for both. So the second gets it too, with the list of ledgers that could not be checked.
