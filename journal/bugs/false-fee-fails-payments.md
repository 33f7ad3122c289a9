# One node that stated a false fee failed a quarter of all payments

Found by an independent tester (a model).

**How it showed.** One of four nodes gave a fee of 0 in its status. 10 of 32 payments were refused as `fee_too_low`.

**Cause.** A transaction's maximum fee came from one node's word. The comment there weighed only a fee that is too high.

**Fix.** Both clients read the fee and the price of state from a proof. A consumer's node now puts that price into the proof of `supply`. In Go, `Sign`, `SendSeries`, batches and `--sign-only` share `PricedStatus`.
The node's word still serves if no proof comes within a moment, as before a ledger's first block, and for a consumer's price of state before version 6 of the rules.
The highest fee of several nodes would need no proof, but one liar could then make every batch seem to lack funds. A false time in a status can still make a batch refuse to sign.

**Test.** `TestAFalseStatusDoesNotLowerWhatAPaymentOffers` in `client`, and "a false status does not set…" in `web/client/test/standing.test.ts`.

**Cost.** One more round trip, and the check of one header, for each transaction that is signed without a maximum fee.
