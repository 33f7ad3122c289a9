# One deferred payment was reported to have paid two rows

An independent tester (a model) found it.

**How it showed.** A builder's `pay` booked an order, and a later `settle` moved the funds. A file with two equal rows was refused with both shown as paid, though the payee had one payment.

**Cause.** The search counted the `pay` as what it asked for, and the `settle` again as what it moved.

**Fix.** A `pay` that moves none of the sender's funds absorbs one later movement of the same amount to the same account, whatever its memo and whoever sends it, [unless that is a direct payment](booked-pay-hides-later-payment.md).

**Not chosen.** Counting only the account's own transactions would still count twice if the payer sends `settle`.

**Limits.** A settlement of another amount, or of a `pay` that moved a commission at once, still counts as a payment of what it moved.

**Test.** `TestAPayAndItsSettlementCountForOneRow` in `payouts`.

**Cost.** Each payment in a home's `outlays` folder takes 32 bytes more. No release has written that folder yet.
