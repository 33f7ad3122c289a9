# A batch waited for ever on a ledger that had stopped in a minute's last 5 s

An independent tester (a model) found it. The command printed nothing for 150 s, while the ledger was retired. Release 0.4.0 has no windows, and so lacks the bug.

**Cause.** `awaitNextWindow` took it that a search fails on a stopped ledger. Such a ledger proves its standing, so each search succeeded with the same time.

**Fix.** The wait fails once searches have found no new block for 20 s: the longest block interval and a sender's patience. The threshold is new because the loop had none.
Failing at the first proof of `stopped` was not taken, since a block may follow that at any moment. The tester's script now ends after 23 s, with nothing signed.

**Test.** `TestARunDoesNotWaitForEverForTheNextWindowOfALedgerThatHasStopped`, in `internal/host/payouts`.

**Cost.** None.
