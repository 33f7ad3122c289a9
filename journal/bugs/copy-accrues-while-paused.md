# On a copy of a lending ledger, loans earned interest during a pause

**Found by.** An independent tester (a model), who tried to break the fixes for issuers.

**How it showed.** A lending ledger was once paused, and later copied with `--copy --issuer`. During a pause of the copy, a debt grew by 256,850 in 8 s.

**Cause.** A loan stores the standstill that it has already been spared. A copy keeps that, but its own stopwatches start at zero, so nothing was spared until they had passed the old reading. Any builder's stored reading had the same fault.

**Fix.** `app.Standstill` returns a `Stillness`, which names the currency whose ledger timed it. `Since` takes another currency's reading for none. The report suggested that a copy keep the stopwatches. But a copy has no time at which to stop those that run, and a launcher could then plant any total.

**Test.** `TestAPauseHoldsALoanStillOnACopyOfALedgerThatWasPausedForLonger` failed without the fix, and the tester's script passes.

**Cost.** Four bytes for each loan that has stood still. On a copy, a loan pays for pauses of the original since its last change, as it does for the time between the export and the launch.
