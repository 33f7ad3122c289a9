# An undone payment passed while the provider was up, but slow to reach

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** A forced takeover had undone a payment. With 3 of the provider's 10 nodes paused, or at a round trip of 0.65 s, `tx show`, `tx send` and `receipt verify` called it good.

**Cause.** The provider had 1.2 s to answer. [An earlier fix](undone-payment-says-succeeded.md#while-the-provider-is-silent) mended the first two commands. `VerifyReceiptAnew` still took
a first contact of over 1.2 s for a home without a network, and the command passed with `takeover_unchecked`: 4 times of 4 at that round trip. It did not move the checkpoint either.

**Fix.** The brief first contact is gone. The provider's newest header is asked for with the client's whole patience. Nodes that are out of reach fail at once, so a home without a network needs no timer.

**Test.** The last step of `TestFrozenProviderNodesDoNotMakeAnUndonePaymentASuccess`, which failed before.

**Cost.** If the provider's nodes are all frozen, or a firewall drops the packets, `receipt verify` takes 10 s in place of 1.2 s.
