# The account index waited for a block that a retired ledger never makes

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** A new follower of a retired ledger held all 1,531 blocks, and had indexed 3.

**Cause.** At an absent block the index waited for the next head, and old blocks arrive without one.

**Fix.** It also looks again every 200 ms while a block is absent. A signal from the store would save that timer, but would reach through the engine for one reader, and the look is in memory.

**Test.** `TestTheIndexGoesOnWhenAnOldBlockComesAndNoNewOneDoes`. The same loop's repair of a damaged file had no test, and now has `TestADamagedFileOfTheIndexIsMadeAgainWhileTheNodeRuns`, which found no fault.

**Cost.** None.
