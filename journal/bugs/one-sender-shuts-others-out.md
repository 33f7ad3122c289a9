# On thin links, one sender's flood got another user's payments refused

**Fixed.** An independent tester (a model) found it.

**How it showed.** Four nodes had 8 Mbit/s each, and one account offered them 32,000 payments. Another user's single payments then failed with `pool_full`.

**Cause.** A node's allowance fell far below the queue that it had already taken, and all of that queue counted against a newcomer. Only blocks that ran out of work switched on the rule that counts just as much of each other sender's queue as the newcomer has itself.

**Fix.** That rule holds whenever a pool has more than its allowance, or over four blocks' worth. The newcomer may hold 2 KiB however long the queue is.
The first fix let it hold one transaction. The tester's script was then right once, and once had 11 of 25 refused. With the second it was right three times of three.

**Test.** `TestASendersFloodThatOutlastsTheAllowanceShutsNobodyElseOut` and `TestASenderGetsAFewInBesideABurstThatNeedsMostOfTheBlocks`.
