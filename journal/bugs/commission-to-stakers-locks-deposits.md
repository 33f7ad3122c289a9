# Version 6 locked deposits in a module that gives the stakers a commission

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** A module of 0.4.0 with an issuer paid 1% of each withdrawal to the fee pool. From the move on, every withdrawal failed. It was a regression of [another fix](fee-pool-passes-issuers-list.md), and was never released.

**Cause.** The pool refused every movement of a currency that may have an issuer, whoever made it, and even if the issuer had allowed the provider.

**Fix.** It refuses only users' gifts: an arrival, and funds from the transaction's sender. The ledger's own currency passes once the provider is allowed. What an application gives from its own accounts is a fee, and the provider still judges other ledgers' currencies.

**Test.** `TestAnApplicationsCommissionToTheStakersLocksNoDeposit` failed without the fix, and the tester's script passes. `TestAFreezeAndAPauseHoldOnEveryWayAndEveryLedger` is back to what it demanded in 0.4.0.

**Cost.** An application on the issuer's ledger can send the currency to the provider's stakers without leave, as fees do. One that takes such a commission straight from the sender needs the issuer to allow the provider. One that gives a foreign issued currency from its own accounts sees it go back and forth until then.

**A wrong first fix** also passed a sender's foreign currency if a handler moved it. A tester (a model) showed such a tip going back and forth every 15 s.
