# A 0.2.0 validator that restarted under a lock on a handover vouched for a newer node

The code that this is about is gone: [programs of 0.1 and 0.2 are no longer served](../old-programs-dropped.md).

It was left over from [an earlier fix](replay-greeting-hides-handover.md), whose bug an independent tester (a model) had found in the core.

**How it showed.** A 0.2.0 validator with 45% of the power committed a block that changed the set, and was cut off with an upgraded neighbour. Then it was restarted.
On the real programs, the neighbour gave a balance from block 237 for 5 s, while the ledger was at 344.

**Cause.** While an older program replays its log, its status has the position from its disk, and no lock. The newer node took that for having none.

**Fix.** Such a program does not call itself current until it has replayed. So its status without a lock counts only if it does, and if its log reaches its position. This holds for the greeting, and for the status that stands for an echo.

**Test.** `TestOlderPeersThatReplayTheirLogsVouchForNobody` failed without the fix, at block 3 of 11. The real programs then gave no old answer, and an upgrade during a halt stayed readable.
The rule for a log that ends before the position, as after a power cut, has `TestOlderPeersWhoseLogsEndBeforeTheirPositionsDoNotVouch`.

**Cost.** Only while a ledger is stopped and the node must rest on older peers. One of those that has restarted does not count until it has heard from a quorum.
The older validator itself still gives old answers behind such a cut.
