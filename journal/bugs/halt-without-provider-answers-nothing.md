# A consumer that halted because the provider was down answered no read

Found by an independent tester (a model).

**How it showed.** The provider stalled for a `trust_period`. With all of the consumer's nodes up, `harbor balance` failed after 12 s: "the answer is from block 11, which may have been undone".

**Cause.** Both clients demanded the provider's word as soon as a block's lease had ended. But the provider retires a ledger at least a `maturity_period` later, so for five days nothing can have been undone.

**Fix.** For half of that period, the provider gets only a moment to name an end, and its silence does not fail the read. The other half is slack for slow clocks.
The period comes from the proof, or for an unverified query from the node's new field `least_wait_ms`.

A vote that shortens the period unseen does no harm: the provider keeps the wait that was in force at the change, which is after any block that the consumer has seen. A ledger that is retiring gets no such time, since its settings may be from after its retirement.

**Tests.** `TestALedgerThatHaltsForWantOfTheProviderAnswersUntilItCouldHaveBeenRetired`, and its like in `web/client/test/ending.test.ts`.

**Cost.** With the provider silent, a clock that is slow by half a `maturity_period` can now hide an end, if the node has the same fault or lies. After that half, a read still needs the provider, since nobody else knows whether the ledger has ended.
