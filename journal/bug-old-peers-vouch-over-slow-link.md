# Peers with an older program vouch for a node behind a slow link

**Open.** It was left over from [an earlier fix](bug-slow-link-serves-stale.md), and is shown in the engine's harness.

**How it shows.** Over a third of the power runs a release before 0.3.0, and a node's links grow ever slower. It goes on answering from blocks that are over 10 s old.
Such peers also vouch after they have [committed a handover](bug-handover-leaves-stale-node.md).

**Cause.** An older program returns no echo, so nothing dates its word. `standing.Proof` takes that as new.

| Option, none of them run | Verdict |
| --- | --- |
| Do not count those peers | During an upgrade, a halted ledger's new nodes would refuse queries, and the packets that end the halt |
| Count their replies to `Status` | They also send some unasked, and drop questions when the asker is in debt |
| Ask for a chunk of no snapshot, whose number comes back | It could date a link. But the answer has no height, waits behind blocks that are being served, and says nothing of a handover |

**Test.** `TestOlderPeersDoNotVouchOverASlowLink` is expected to fail. The bug ends once two thirds of the power has upgraded.
