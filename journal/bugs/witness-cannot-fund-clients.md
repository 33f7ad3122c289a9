# `witness watch` could not start where state has a price

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** On a network founded with the defaults, the witness said that its clients were not funded, and blamed faults.

**Cause.** One transaction opened all twelve accounts. That adds over a KiB of state, whose price its `max_fee` did not allow for. Devnets charge nothing, so no test met it.

**Fix.** Each account is funded by a transaction of its own, which stays under the priced size. Raising `max_fee` would have needed the witness's own arithmetic to model the price as well.

**Test.** `TestBothCheckersFindWhatTheirHomeDoesNotList` in `cmd/harbor-lab`, on a ledger with a price.

**Cost.** None.
