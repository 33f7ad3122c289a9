# Go's `Sender` and `VerifyReceipt` called an undone payment a success

It was known, as a limit of [an earlier fix](undone-payment-says-succeeded.md).

**How it showed.** A payment was saved in a block that a takeover then gave up. `Send` said `*Undone`. A `Sender` gave the receipt, and `VerifyReceipt` passed it.

**Cause.** Neither looked at the ledger's fate. The manual left that to their callers.

**Fix.** A `Sender` reports a success only under a proof of the fate, as `Send` does. Successes that come without one share a single inquiry. `SenderOptions.Unchecked` is for callers that check once at their end, as a batch does, and for the lab's load, which an audit checks.
`VerifyReceipt` must work without a network, so it cannot demand a proof. It goes by any end that the client knows, and gives the provider 1.2 s to show one, at most every 10 s. Offline it still passes an undone receipt, and programs of 0.3.0 cannot be mended.

**Test.** `TestNeitherASenderNorVerifyReceiptCallsAnUndonePaymentASuccess` in `client`.

**Cost.** The first successes of transactions that were signed elsewhere wait a block or two. Without a network, `VerifyReceipt` may wait 1.2 s in every 10.
