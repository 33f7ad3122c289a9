# A node behind a thin link never caught up

**Found by.** An independent tester (a model), in the area `engine`.

**How it showed.** After 30 s down, behind 8 Mbit/s for a ledger that needs 2, a validator had received 80 MB in 80 s and was 52 blocks behind.

**Cause.** It asked for 32 blocks at once and timed each as if it had the link to itself. All fell late together and were asked for again, and late questions counted for nothing. Chunks had the same fault.

**Fix.** A budget of bytes, and one copy at a time: see [the pace of catching up](../catch-up-pace.md). The same outage now takes 11 s and 11 MB.

**Test.** `TestANodeFetchesBlocksAtNearlyTheSpeedOfAThinLink` and `TestANodeFetchesASnapshotOverAThinLink`, on a modelled link and clock. `TestOneSilenceBenchesASourceOnce` expected all four late questions to be put again, and now expects one.

**Cost.** A node starts with 1 MiB in flight and doubles that in each round trip, so a distant one needs a few more round trips to reach its full speed. The request for a certified block's body during a round, `fetchCandidate`, keeps its own timer.
