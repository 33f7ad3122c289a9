# Two homes with different fees were both refused, and neither could finish the batch

**Found by.** An independent tester (a model). It came with [`already_done`](two-homes-pay-batch-twice.md), before which such homes paid twice.

**How it showed.** Two homes paid one file of 20,000 rows, with another `--max-fee`. Each won some of the first 8,192 rows, and then stopped. Both were refused when run again.

**Cause.** The search took the other home's payment for one that might have been for something else, so it refused and recorded nothing.

**Fix.** A payment with the row's account, amount and memo, and with the salt and expiry of this home's own transaction for it, is that very row. It is recorded as paid, under the other home's id, and the run goes on.

**Not chosen.** Going by the receipt `already_done` alone gives no id or height, which a takeover needs. It also misses a row whose own transaction expired.

**Test.** `TestHomesThatAllowDifferentFeesAndEachWinSomeRowsBothLearnThatAllArePaid`. `TestAHomeThatAllowsAnotherFeeLearnsThatTheRowIsPaid` demanded the refusal, and now demands success if both homes signed in one window.

**Cost.** Each payment in a home's `outlays` folder takes 4 bytes more. No release has written that folder yet. A run holds each row's last transaction in memory.
