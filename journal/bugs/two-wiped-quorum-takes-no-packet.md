# A quorum that could sign refused the packet that would end its halt

Found by an independent tester (a model), who was testing the core. A fix of this release had caused it: wiped nodes no longer count themselves in the proof that a node is current.

**How it showed.** Two of four validators were wiped and came back during a halt, and then a third went down. The three that were left could sign, but none took a packet until the fourth returned.

**Cause.** A node took deliveries only while it was current. In a halt only its peers' word makes it so, and only a packet brings the block that would do instead. So every flaw in that word kept a halt going for good.
[A large validator that was down](whale-down-halt-never-ends.md) and [older peers behind a cut](older-peers-behind-cut-halt-never-ends.md) did the same. The first time, only the flaw was mended, which was a mistake.

**Fix.** A halted node that knows of no later block asks for a packet, says where it stands, takes it and passes it on, whether or not it is current. A packet proves itself, and the rules for signing are unchanged.

**Test.** `TestAPacketEndsAHaltThoughNoNodeCanProveThatItIsCurrent` and `TestAHaltedNodeThatIsNotCurrentTellsARelayWhereItStands` fail without the fix. The tester's script passes.

**Cost.** Such a node may give a relay an old `GetInbox`. At first one that was cut off did so too, which [held relays up](relay-sticks-to-cut-off-node.md).
