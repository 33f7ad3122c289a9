# Among older peers behind a cut, an upgraded node was unreadable in a halt

The code that this is about is gone: [programs of 0.1 and 0.2 are no longer served](../old-programs-dropped.md).

Found by an independent tester (a model), who was testing the core. [The fix for older peers that replay](older-replay-hides-handover.md) had just caused it.

**How it showed.** Six validators on 0.2.0 reached only a seventh, which had upgraded. When the ledger halted, the seventh answered nothing and took no packet until the cut healed.

**Cause.** An older peer that did not call itself current was taken to be replaying its log. It also says so whenever it has lost touch, as each of the six had.

**Fix.** A process replays once, so it is enough that the peer has called itself current once on this link. The halt itself [no longer depends on that](two-wiped-quorum-takes-no-packet.md).

**Test.** `TestOlderPeersThatOnlyLoseTouchStillVouch` fails without the fix. The tester's script passes, and so does that of the earlier bug.

**Cost.** None. An older peer that links during such a halt still does not count, since nothing tells it from one that replays.
