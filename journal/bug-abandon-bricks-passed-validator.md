# A validator that had passed an abandoned block never started again

Found by an independent tester (a model).

**How it showed.** One of four validators had skipped a round after the lost block, so `abandon` refused there. Once the others had replaced the block, its node ended at every start with `two blocks are certified`, even with no data.

**Cause.** Its signer kept the lost block's certificate, and gave it to the node at each start.

**Fix.** On a signer that is one height further and has no lock, `abandon` drops that certificate and the parent's hash. Position, votes and trust stay, so it signs nothing twice. The node's error names the command.

**What is left.** Such a signer cannot vote for the replacement, since it no longer knows what it signed at that height. If a third of the power has passed the block, only `--forget` remains. [Keeping blocks beside the record](abandoning-a-block.md#options) would avoid that, at the price of writing each twice.

**Test.** `TestASignerThatHasPassedAnAbandonedBlockFollowsItsReplacement`.

**Cost.** None.
