# A gift to a fee pool took an issued currency to the provider

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A holder paid 90,000 of an issued currency to another ledger's fee pool. Stakers claimed it on the provider, which the issuer had never allowed.

**Cause.** The provider spared every transfer from a pool to its own, whatever the currency, and a pool passes on all that it holds.

**Fix.** Under version 6 of the rules only a ledger's own currency counts as its fees. That alone would send a gift back and forth every 15 s. So a consumer's pool also refuses another ledger's currency, and its own if that has an issuer. The check is in `permit`, which a module cannot go round.

**Test.** `TestNoGiftToAFeePoolTakesAnIssuedCurrencyToTheProvider`. The cross-chain model knows the new refusal. `TestAFreezeAndAPauseHoldOnEveryWayAndEveryLedger` expected such a gift to succeed once a ban had ended, and now expects the refusal.

**Cost.** A consumer cannot know which foreign currencies have issuers, so it refuses gifts in all of them. They can be sent to the provider's pool.

**Limit.** A gift that a consumer takes under version 5, after its provider has moved, goes back and forth until the issuer allows the provider.
