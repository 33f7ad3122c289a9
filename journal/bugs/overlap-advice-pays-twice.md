# A second home that did as its refusal said paid the rest of a running batch twice

An independent tester (a model) found it.

**How it showed.** One home was partway through 30,000 rows. A second ran the same file, was refused, and was told to pay the rest with another memo. The first paid that rest too.

**Cause.** `checkOutlays` took the run whose payments it had found to be over.

**Fix.** If rows are still owed, and the newest of those payments expired less than three minutes ago by the ledger's time, the refusal says that another run may be at work, and that the rest must not be paid in any other way.
A live run shows a new payment or uses up its three tries within that time. A later refusal gives the old advice, on condition that no other home will go on with the file, since no ledger shows a run that is only paused.

**Not chosen.** The second home could know the first one's payments by their salts, and help to finish the batch. But if the two [sign differently](two-homes-pay-batch-twice.md), both would then pay the rest, where today the second stops.

**Test.** `TestNobodyIsToldToPayTheRestWhileAnotherRunMayBeAtWork` in `payouts`.

**Cost.** One new threshold, which chooses only the advice. Whoever has lost a home in the middle of a batch waits up to four minutes to be told how to finish it.
