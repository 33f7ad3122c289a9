# A failover beside a live host stopped a healthy provider

**Superseded:** [a standby](../shifts.md) has replaced failover by rotation. Without the published key, `rotate-key` now refuses unless it is forced.

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** An operator took its host for dead, though it still signed, and the provider needed its vote. `rotate-key` on the new host saw blocks, and published a key that no running node had.

**Cause.** [The new guard](abandoned-failover-kills-network.md) waited for a block, and did not look at who had signed it.

**Fix.** It waits until the other validators' signatures make a quorum. They are gathered over several blocks, because a certificate holds little more than a quorum, and the old host may be in each.

**Cost.** While the old host signs, a validator that is always last to vote can bring a needless refusal. Stopping the old host ends that.

**Test.** `TestALostKeyIsNotReplacedWhileALedgerWaitsForIt` now leaves the old host running.
