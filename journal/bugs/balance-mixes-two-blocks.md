# `harbor balance` named one height, and showed other currencies from a later block

Found by an independent tester (a model).

**How it showed.** While an account was paid in two currencies at once, about 3 in 100 answers showed a state that no block had.

**Cause.** The command made two queries, and printed the first one's height.

**Fix.** It repeats them in turn until they share a block, six reads at most. If they still differ, as at a distant node of a quick ledger, it gives the other currencies' own height. One query for both would be exact, but older nodes lack it. Lists of several pages still carry their last page's height.

**Test.** `TestTwoReadsAreRepeatedUntilTheyShareABlock` in `cli`.

**Cost.** Up to four more queries.
