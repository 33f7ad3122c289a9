# An account whose freeze found no room could be paid, and spend

Found by the author of [the tabs](../tabs-for-neighbours.md), and shown on real processes by an independent tester. Both are models. Fixed under version 7 of the rules, and never released.

**How it showed.** An issuer froze 9,600 accounts, and then Carol, who held nothing on a ledger with a limit of 1 MiB. Ten seconds later she was paid 700 there, and passed it on.
She then held nothing again, so each repeat of the freeze was refused too. Any user of the issuer's ledger can fill its tab with dust, and so bring the case on from 8,192 freezes.

**Cause.** A hostile issuer must not fill a state, so freezes beyond an allowance are refused. A refused freeze had no effect.

| Option | Why not |
| --- | --- |
| A larger allowance | It moves the hole, at 102 bytes for each freeze |
| Pause the currency until all have got through | It stops honest holders, and the ledger cannot tell when to resume |
| A Bloom filter | An unfreeze could not be taken out of it |
| **A table of fingerprints, whose full rows fail closed** | Chosen, and the only one built |

**Fix.** The ledger still sends the freeze back, so that the issuer warns and repeats it. It also keeps eight bytes of the account's hash, in one of 4,096 rows of 32, until the freeze is listed or ended.
That is at most 1.4 MB for each issuer. No bounded state can hold every freeze, so a row that is full refuses a first balance to all of its accounts, with `state_full`. Holders are never affected.
By arithmetic, one row in 4,000 is full at 65,000 such freezes, and half are at 130,000.

**Cost.** One more read for a movement of a foreign currency on a ledger that has bans. Hashes are computed only while that issuer has such freezes.

**A second bug beside it.** A ledger that moves before the provider has a successor on version 6. Unfreezes there did not lower the count of free freezes, so at its move the state's size fell below zero, and read 18,446,744,073,708,723,606.
The counts are now kept under any rules.

**Tests.** `TestAFreezeHoldsThoughTheLedgerHasNoRoomToListIt` and `TestFreezesThatEndOnASuccessorOfAnEarlierVersionLeaveNoTrace` failed before. `TestNoFreezeSlipsThroughAFullTableOfFingerprints` covers full rows.
