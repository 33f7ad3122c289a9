# An account that was frozen before a successor launched could empty itself there

Found by an independent tester (a model).

**How it showed.** Bob held an issued currency on a ledger that retired. The issuer froze him. When a successor launched, he paid all of it away in its first block.

**Cause.** Freezes wait in the provider's queue for the successor, and a block takes arrivals after its transactions.

**Fix** (rules 6). A successor that holds another consumer's currency starts halted. Its first packet shows where the provider's queue ends, and it takes no transaction until it has taken that much.
Being halted needs no new rule in the nodes: they already refuse transactions, and wait for a packet. The queue's end could have gone in the genesis, but clients of 0.4.0 could not have decoded that.

**Tests.** `TestAnAccountThatWasFrozenBeforeASuccessorsLaunchCannotSpendThere` and `TestASuccessorForWhichNothingIsQueuedRunsAfterItsFirstPacket`.

**Cost.** Such a successor is `halted` for a block or two, and for as long as no relay reaches it. A ledger that resumes from an ordinary halt still takes transactions before a freeze that is on its way, as the manual says.
