# Where `pay` kept a commission, a restored home paid its batch again

Found by an independent tester (a model).

**How it showed.** A module's `pay` gave 1% to the house. After a restore, the same command paid the payee 99,000 a second time.

**Cause.** The search matched rows only to the sums that had moved.

**Fix.** If a transaction is one `pay` and moved some of its sender's funds, the account and amount that it asked for count too. `client.Event` has the transaction as `Cause` for that.

**Test.** `TestAPaymentCountsOnceForItsRowWhateverCommissionIsKept` in `payouts`.

**Cost.** One more entry under `outlays` for each such payment.

**What remains.** A builder's `pay` that moves none of its sender's funds is not seen.
