# The search before a batch took one payment for several rows

Found by an independent tester (a model).

**How it showed.** A builder's `pay` kept 1%. After one payment of 100,000, a file with rows for that sum, the net sum and the commission was refused, with all three rows given as `succeeded`.

**Cause.** A transaction counted both as what it asked for and as each sum that it moved.

**Fix.** A transaction that holds only `pay` operations counts as what they asked for. Any other counts as what it moved.

**Test.** `TestAPaymentCountsOnceForItsRowWhateverCommissionIsKept` now demands that nothing else counts.

**Cost.** None.
