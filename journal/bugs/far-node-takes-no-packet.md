# A halted node that is two links from any current validator takes no packet

Known from reading: [the fix for a star](star-halt-needs-hubs-relay.md) left it open. A model showed it in the engine's harness, and did not run it on real programs. **Still open.**

**How it shows.** Ten validators reach each other only through a hub, and one of them only through another of the leaves. Their consumer halts. If the only relay that returns is at that far validator, the ledger stays halted.
A relay at any other node ends the halt.

**Cause.** A halted node takes a packet only while a third of the power answers it, or a validator that is current. The far one hears neither, so it cannot tell itself from a node that is cut off with one neighbour.

**The attempt.** Any validator that answers from the same height was made to suffice. The packet then passed both links, and the ledger resumed. But `TestHaltedNodesThatAreCutOffTogetherWantNoPacket` failed:
two nodes that were cut off together took packets again. That [has halted a healthy consumer](relay-sticks-to-cut-off-node.md), which is worse and takes an ordinary cut. So it was not kept.

| Option, not built | Why not |
| --- | --- |
| A status says how many links its sender is from a current validator | It changes the peer protocol, which must stay as in 0.4.0 |
| A relay that every node has refused offers its packet as a last resort | This looks right. It needs a new field in three calls of the API, and a tester's time against the two earlier bugs |

**Test.** `TestAPacketEndsAHaltTwoLinksFromTheHub` is expected to fail.
