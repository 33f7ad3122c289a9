# A wiped validator vouched for itself after a handover that it had committed

An independent tester (a model) suspected it from reading the core. It was shown in the engine's harness, and not on the real programs, since it needs single messages to be late.

**How it showed.** One of four validators locked on a block that changed the set, committed it, and was wiped. Two others got its lock and commit late, beyond a cut, and went on.
The wiped node and the fourth, which had no lock, were half of the old set. So the wiped one answered from block 3 of 11.

**Cause.** A validator that is [locked on a handover](handover-leaves-stale-node.md) does not count itself toward its proof of being current. This one had forgotten its lock. Its peers already left it out.

**Fix.** Under R4 it does not count itself either, and needs a third of the power with its data intact, as in R5.
The first form asked for over a third. With two of three equal validators wiped, a stopped ledger would then have had no node that answers, or that takes the packet which ends a halt.

**Test.** `TestAWipedValidatorMayHaveCommittedAHandover` fails without the fix. `TestAThirdWithItsDataKeepsWipedNodesReadable` guards the other side.

**Cost.** On a stopped ledger, such a node answers only while a third of the power is in touch with its data intact. Any quorum has that while under a third has lost data.
