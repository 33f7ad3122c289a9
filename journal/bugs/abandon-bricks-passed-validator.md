# A validator that had passed an abandoned block never started again

Found by an independent tester (a model).

**How it showed.** One of four validators had skipped a round after the lost block, so `abandon` refused there. Once the others had replaced the block, its node ended at every start with `two blocks are certified`, even with no data.

**Cause.** Its signer kept the lost block's certificate, and gave it to the node at each start.

**Fix.** On a signer that is one height further and has no lock, `abandon` drops that certificate and the parent's hash. Position, votes and trust stay, so it signs nothing twice. The node's error names the command.

**What is left.** Such a signer cannot vote for the replacement, since it no longer knows what it signed at that height. If a third of the power has passed the block, only `--forget` remains. [Keeping blocks beside the record](../abandoning-a-block.md#options) would avoid that, at the price of writing each twice.

No rule can do better once the block is gone. A signer that has passed a height may have committed the lost block there, and a client may hold its certificate. A vote for another block could then be evidence against it, and is a fork in any case.
So it takes an operator's word, and `--forget` is that word. Blocks beside the record would only change which disks must be lost.

**Test.** `TestASignerThatHasPassedAnAbandonedBlockFollowsItsReplacement`.

**Cost.** None.
