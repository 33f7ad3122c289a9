# A halted star did not resume while its hub's relay was out

Found by an independent tester (a model), who was testing halts. [The fix for a relay that stayed with a node that was cut off](relay-sticks-to-cut-off-node.md) had caused it.

**How it showed.** Seven validators reached each other only through one, and their consumer halted for want of relays. The six others' relays returned, and no block came in 60 s.

**Cause.** A halted node that is not current took packets only while over a third of the power answered on its own links. Each of the six had two of seven, though it could have passed a packet to the hub.

**Fix.** It also takes them while a validator that answers says that it is current at the same height. That one hears a third itself, and stops saying so when it is cut off. Every status already carries that word, so no message is added.

**Tests.** `TestAPacketEndsAHaltAtAValidatorThatHearsOnlyOneThatIsCurrent` failed before the fix. `TestHaltedNodesThatAreCutOffTogetherWantNoPacket` checks that the word lapses. The tester's script passes, and so does that of the earlier bug.

**Cost.** A node that is cut off from all but a lying validator can again hold `harbor relay` up for its wait of 25 s. A node that is two links from any current validator still takes no packet.
