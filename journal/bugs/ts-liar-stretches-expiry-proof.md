# One lying node made TypeScript search for an expired payment from block 1

Found by an independent tester (a model).

**How it showed.** A node named block 1 as the first since a time. `send` then checked every certificate from there, where two minutes of blocks would do.

**Cause.** `firstSince` checked that the block's parent is before the time, and not that the block itself is not. Go checks both. `milestoneIn` had a like gap: it took a milestone that a proof left out for one that is absent, and walked down from the newest header.

**Fix.** `firstSince` checks both, and `milestoneIn` seeks in the proof, which fails on a gap.

**Test.** "a node cannot have the search…" and "a proof that leaves out the milestones…" in `web/client/test/standing.test.ts`.

**Cost.** None.
