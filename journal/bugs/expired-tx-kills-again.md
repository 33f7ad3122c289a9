# A transaction that overflowed the stack in `Check` killed nodes again once it had expired

Two independent testers (models) found it, while checking [the quarantine](recursive-handler-kills-nodes.md).

**How it showed.** An argument's `Check` recursed without end. The transaction killed each node once, and was then refused. From a minute after its expiry, every `Submit` of it killed a node again.

**Cause.** The quarantine ended by the clock, on the belief that nothing runs for an expired transaction. But a transaction was decoded, which calls `Check`, before anything looked at its expiry.

**Fix.** The ledger's id, the expiry and the fee's limit are now checked before decoding, at entry and in a block. Those errors already came first, so no block changes.
That alone leaves a node whose head is older than the expiry, because it is behind or its ledger has stalled. So a node now keeps its newest 256 culprits out of its pool for good. Only its refusal to vote ends by the clock.

**Not chosen.** Checking the sender first, as was suggested. A pool checks signatures last, so anyone could name a sender that has an account.

**Tests.** `TestNoCheckRunsForATransactionWhoseEnvelopeIsRefused` fails if either place decodes first. `TestANodeWhoseHeadIsOldVotesForAQuarantinedTransactionButDoesNotAdmitIt` fails if entry goes by the clock.

**Cost.** None was measured; the same checks are made in another order. A quarantined transaction is answered with `expired` as soon as it has expired.
