# A retired ledger's node erased its closings while it replayed

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers. It was caused by [one of them](retired-node-forgets-it-is-behind.md).

**How it showed.** Four nodes of a retired ledger took over a second to replay their logs, and were killed again meanwhile. Their old keys had been destroyed. A payment went from `expired` to `unknown` for good, and the export was no longer `final`.

**Cause.** The engine gives only the closings of its head, so it gives none during a replay. The node took its peers' claims for proof that it was behind, and to note that it rewrote the file `closings`, with the empty list.

**Fix.** An empty list never replaces a kept one. A claim is noted only once the node has replayed its whole log.

**Test.** `TestANodeKeepsTheClosingsOfABlockThatItHasNotReached`, which failed before the fix.

**Cost.** None.
