# A running validator did not fetch a damaged block again

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** With blocks of 200 ms on a calm network, a validator asked nobody for a damaged block, for hundreds of blocks.

**Cause.** Validators send no status while blocks are on time, so each peer seemed to hold only what it had held at its greeting.

**Fix.** Peers are asked whatever they claim, as for [scattered damage](scattered-damage-stops-ledger.md). Old headers are asked of any peer. A peer that declines an old block which it claimed is taken to have pruned it, so a stale claim no longer keeps the node from fetching the headers.

**Test.** `TestADamagedBlockIsFetchedFromPeersThatHaveNotSaidThatTheyHaveIt` and `TestHeadersAreFetchedOncePeersTurnOutToHavePrunedWhatTheyClaim`.

**Cost.** None on a node that lacks nothing.
