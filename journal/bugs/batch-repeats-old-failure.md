# A row's 17th try in a minute was its first again

**Found by.** An independent tester (a model), in [the fix for two homes](two-homes-pay-batch-twice.md). No release had it.

**How it showed.** A script ran a batch every 2 s while its recipient was frozen. After the unfreeze, runs 17 and 18 printed the failures of runs 1 and 2, and paid nothing. The next minute's run paid.

**Cause.** A try is the top four bits of the salt, so the 17th made the first transaction again, and got its receipt.

**Fix.** A run that has such a row waits for the next window.

**Cost.** That run waits up to a minute.

**Test.** `TestARowThatHasUsedUpItsTriesWaitsForTheNextWindow` failed before.
