# A follower quit while the one node with its blocks restarted

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** Three of four nodes had pruned the cursor's block, and the fourth was down for 5 s. The command said that the events were gone.

**Cause.** One node's `out_of_range` outranked the others' silence, and ended the reader.

**Fix.** A follower ends with `ErrPruned` only if every node says so. Otherwise it waits, and says why. Without `Follow`, the error says how many nodes did not answer. A follower also waits for a predecessor's last blocks, where it failed.

**Test.** `TestAFollowerWaitsForTheOneNodeThatKeepsItsBlocks`.

**Cost.** If every node has pruned the block and one is down for good, a follower waits for ever, with a line on standard error each minute.

Printing a cursor when nothing matches was suggested too, and is not done: every line of the output is an event today. So a quiet account's stored cursor still ages.

**Why that wait has no fix.** Until a node returns, one that is down for good gives the same silence as one that restarts. A follower that gave up after any fixed time would call blocks gone that still exist.
A caller who wants a limit sets one on its context, or reads without `--follow`.
