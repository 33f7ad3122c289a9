# With one frozen provider node, `harbor relay` brought no acknowledgement

**Found by.** An independent tester (a model), in the area `crosschain`.

**How it showed.** Quill's nodes still listed 12 old double-signs, and one provider node was frozen. The spare relay brought updates but no acknowledgement for a minute, and the healthy consumer got notice.

**Cause.** Three things together. The relay offered evidence from below the horizon for ever. Each refusal moved it to the next node, so every trip came to the frozen one. And the packet shared its 10 s with those offers.

Reading the code showed a fourth. A call whose time had already run out also moved on, unsent, so the calls of one trip could go once round the list and start at the frozen node again. After its first trip, the relay for a retired ledger could miss the outbox of its only live node in the same way, since each call moved on by itself.

**Fix.**

- A relay drops evidence whose offence the horizon has passed.
- A node that refuses evidence keeps its place. One that refuses a packet does not, since the packet was made to fit that node's own word.
- Evidence and the packet each have their own time, and their own count of failures for the log. Evidence still goes first, or an acknowledgement could move the horizon past it.
- A call without time left blames no node.
- A retired ledger's trip ends at the first node that does not give its outbox, and the next starts a second later.

**Tests.** `TestEvidenceThatTheHorizonHasPassedIsNotOffered`, `TestARemoteLeavesAFrozenNodeAndStaysWithOneThatRefusesEvidence` and `TestEvidenceThatUsesUpItsTimeLeavesThePacketItsOwn`. `TestARelayFindsTheOnlyNodeThatIsLeftOfARetiredLedger` guards the reordered trip, but passed before it too: the first trip always worked, and no test loses its delivery.

**Cost.** A frozen node still costs a trip 10 s, and a long poll 35 s. A retired ledger with no node left is dialled once a second while its signers are liable. The relay verifies nothing, so a lying provider node can make it drop a piece with a false horizon, as it already could with a false "redundant". That [has since been mended](one-liar-drops-evidence.md).
