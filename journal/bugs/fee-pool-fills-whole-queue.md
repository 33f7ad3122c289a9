# Transfers from a fee pool could fill another ledger's whole queue

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A module sent 35,000 transfers from its fee pool to a stalled ledger. Another ledger's only transfer, and an issuer's freeze, then came back with `destination_queue_full`.

**Cause.** The provider left out the origin's share for any transfer whose sender was the pool, which is only that ledger's word.

**Fix.** Under version 6 of the rules such a transfer counts like any other. Real fees, to the provider's pool, count as decrees do, so they pass their origin's flood but cannot fill that queue either. Forbidding applications to send from the pool was not needed, and would not bind a native program.

**Test.** `TestAFloodFromAFeePoolFillsOnlyItsOriginsShareOfAQueue`.

**Cost.** One more read for each sending of fees.
