# A distant follower of a busy quick ledger answered nobody

An independent tester (a model) found it. It kept pace 200 ms away, and refused every query while the load lasted.

**Cause.** A follower trails its peers by a round trip, which is several quick blocks. It joined only when most peers claimed no later height, and regained touch only within three blocks of every claim.

**Fix.** It joins once it has reached the height of its peers' first status, and is within a turn of their newest.
A young block restores touch if the node has just reached an earlier claim, and the claims have since grown by no more than the gap allows. The proof that dates each answer is unchanged.

**Not taken.** Multiplying the three blocks by those of a turn would excuse 40 s of lag on an idle ledger.

**Test.** `TestAFarFollowerOfABusyQuickLedgerComesToAnswer`, after a restart and after a freeze, at 200 to 800 ms. With only the first half of the fix, the freeze still failed from 400 ms on.

**Cost.** None.
