# TypeScript's `verifyReceipt` accepted a receipt that a takeover had undone

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** After a forced takeover from an earlier export, `harbor receipt verify` refused a receipt that `verifyReceipt` called succeeded. Every node was up, and the payee held nothing.

**Cause.** [The check](undone-payment-says-succeeded.md) was added only to `send`.

**Fix.** `verifyReceipt` makes it too, if the provider has answered, and throws `UndoneError`. If the provider answers and yet proves nothing, it throws `UndecidedError`.

**A wrong guess.** A recent block of the provider was taken to mean that it is in reach. A vault has one too, from a profile that was just exported, and the test of offline receipts failed.

**Test.** "the receipt of a payment past the handover is refused" in `takeover.test.ts`, which stubs the handover's height.

**Cost.** One query of the provider for a ledger that shows no recent block.

**What remains.** If the provider does not answer within 2 s, only the receipt's own proof is checked, as in Go's `VerifyReceipt`. TypeScript has no other call for a vault that is offline.
