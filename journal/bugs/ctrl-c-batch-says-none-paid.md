# Ctrl-C on a stalled batch said that 0 rows were known to be paid

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** The ledger had stalled for 8 s with 16,384 rows paid, and the provider was up. The report called them all `unchecked`. At a deadline, `SendSeries` gave `ErrUnchecked` in place of the real cause.

**Cause.** [The last check for a takeover](suspended-batch-says-undone-paid.md) used the context that had just ended, so it never reached the provider.

**Fix.** That check may go on for 5 s after the context has ended. If it fails, the error of a series also tells why it had stopped.

**Tests.** These failed before: `TestAnInterruptedRunStillAsksWhichRowsAreKept` and `TestASeriesThatIsCancelledInAStallKeepsItsReceipts`.

**Cost.** While the provider is silent, an interrupted series returns up to 5 s later. So does a batch, for each ledger on which it has paid rows.
