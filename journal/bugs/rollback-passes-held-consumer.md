# A held consumer's node could still be rolled back to 0.2.0

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** A consumer was on rules 4 before the provider. With its node held, `restart --at now` handed over to a supervisor of 0.2.0, which started that node, and it deleted its snapshot.

**Cause.** [The first fix](rollback-of-held-node-destroys-state.md) checked a consumer only as its node started, and the old supervisor has no such check.

**Fix.** Every ledger's `rules-VERSION` is checked before a restart, retired ones included.

**Test.** `TestAHeldNodeIsNotGivenAProgramThatLacksItsRules`.
