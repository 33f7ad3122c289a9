# `audit --entry` called a node that was merely behind a broken promise

Found by an independent tester (a model), who was breaking the audit's fixes. No release had it.

**How it showed.** An operator audited through its own nodes while one was cut off at height 12. The audit reported a violation at height 78, though the other three nodes were at 131.

**Cause.** The [check for lost blocks](audit-passes-rolled-back-consumer.md) took "no node is unreachable" to mean that every node had answered. `--entry` leaves nodes out.

**Fix.** Lacking a final block is a violation only in nodes that say that they have caught up. Otherwise the audit fails with a plain error, which names the node's height.

**Test.** The second case of `TestTheAuditFailsAConsumerThatLacksBlocksWhichTheProviderTook` in `cmd/harbor-lab`.
