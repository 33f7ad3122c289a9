# A consumer's halt moved the start of an outage, so the wrong holders were slashed

**Found by.** An independent tester (a model), in the area `core`.

**How it showed.** A consumer halted while a window of downtime was open. In one run a holder left halfway through an outage, the ledger then halted for 110 s, and she paid nothing.
In the other, v3 restarted just before the halt. A holder left during the halt, while v3 was up, and v3 died before the ledger resumed. She lost 10,000 of 100,000.

**Cause.** The provider took a tenth of the *provider* heights between a report's two ends. A halt adds provider heights, and no block of the window.

**Fix.** None of its own. [The exact onset](early-leaver-skips-downtime-slash.md), which was written meanwhile, counts the consumer's blocks and replaced that estimate. The tester's runs were repeated on it:

| Run | The holder |
| --- | --- |
| She leaves halfway through the outage, and the ledger then halts | Pays, like one who stayed |
| v3 restarts before the halt, signs five blocks after it, and then dies | Pays nothing |
| v3 restarts before the halt, and dies before the ledger resumes | Pays |

**Why the last stays.** The promise is now the stake at the outage's first block, unless the validator signs again in the window's first tenth. v3 signed no block after its restart, and she held her stake at the first that it missed.
That it was up for a while in the halt is in no block. The ledger's record is the very one of a validator that died at the restart, so a rule that spared her would spare all who leave a dead validator during a halt.

A second model judged it again, and agreed. She pays even if v3 first stops during the halt, after she has left: the block that ends a halt is signed by the stake from before it, hers included, and v3 misses that block.
A double-sign in it would cost her too, which is why her withdrawal waits for the consumer.

**Test.** `TestAHaltDoesNotMoveTheStartOfAnOutage` holds these four cases. It was written afterwards, and was not seen to fail.
