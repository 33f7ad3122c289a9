# A relay stayed with a node that was cut off, and a healthy consumer halted

Found by an independent tester (a model), who was testing halts and relays. [Taking packets without proof of being current](two-wiped-quorum-takes-no-packet.md) had just caused it.

**How it showed.** `harbor relay` failed over to a node that had been cut off for longer than its lease. No packet reached the ledger for 21 to 33 s, which halted it at a `trust_period` of 15 s.

**Cause.** That node took itself for halted, so it said where it stood and took each packet. The relay leaves such a node only after a wait of 25 s. The author of that fix had read the rule for leaving, and missed the wait.

**Fix.** A node that is not current takes deliveries only while over a third of the power answers it, whatever those say of their data or their locks. That is the touch that a current node has too. It was [too strict for a star](star-halt-needs-hubs-relay.md).

**Test.** `TestAHaltedNodeThatHearsNobodyWantsNoPacket` fails without the fix. The tester's script passes, with waits of under 3 s, and so do those of the two halts that the earlier fix ended.

**Cost.** A follower that is not current takes no packet. A cut that leaves the links standing takes some seconds to show as silence.
