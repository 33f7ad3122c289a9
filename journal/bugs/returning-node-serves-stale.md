# A node answered from its old state as its links returned

It was known from earlier reading or from comparing the promises with the code, and an independent tester (a model) showed it on the real programs. After a cut, a node gave a balance from block 32 while the ledger was at 45.

**Cause.** A new link counted as heard, and its claimed height of 0 as not ahead. The height that a third had claimed was also forgotten when their links ended.

**Fix.** A peer is level only once it has stated a height, and `NetworkHeight` falls only when the set changes. `Behind` still goes by live links, since the rest must be able to decide a height whose holders are gone. See [Fresh proof](../fresh-proof.md).

**Test.** `TestALinkThatHasSaidNothingDoesNotMakeAReturningNodeCurrent` and `TestWhatAThirdHasClaimedOutlastsTheirLinks`. Both fail on the old code.

**Cost.** A returning node answers one round trip later.
