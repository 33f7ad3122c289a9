# A node never fetched a retired ledger's blocks once its signers were replaced

**Found by** an independent tester (a model), who was testing the fixes for retirement and votes.

**How it showed.** A node was down at a ledger's end, or lost its disk later, and the keys or the stake had since changed. It stayed at block 10 of 31
with three peers, logging "an old validator set is not believed". Each lost disk removed a copy for good.

**Cause.** `Sync.vouch` took an anchor only by overlap with the checkpoint, or from liable signers. Clients believed the provider's [tip](../the-end-of-a-ledger.md), and nodes knew only its height.

**Fix.** The tip is an anchor too. If a source's newest header is above it and nobody vouches for that, the trial goes on with the source's header at the tip's height. So a source must
produce the header before the node commits to it, and one on another history gets nowhere.

The node asks the provider itself, as it does about liability, and only while it doubts a set. The report suggested passing the hash down from the supervisor. That would have left out
followers, nodes under an old supervisor, a ledger that has halted but is not retired, and a tip that rises after the retirement.

**Tests.** `TestANodeFetchesARetiredLedgersBlocksAfterItsSignersAreReplaced`, which was expected to fail, and `TestTheTipProvesItsAncestorsAndNothingElse`.

**Cost.** A doubting node makes one proven query a second at first, and one a minute in the end. Blocks above the tip still cannot be fetched once their signers are paid.
Such a node stops at the tip, and [says that it is behind](export-calls-old-state-final.md).
