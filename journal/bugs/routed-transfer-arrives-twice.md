# A transfer between two consumers arrived twice after the provider gave up a block

Found by an independent tester (a model), on real processes.

**How it showed.** Quill sent 500 to tessel. The provider's block that passed it on was read by tessel, lost everywhere, and given up with `--force`. The recipient got 1,000. A return on its way to its sender was paid twice in the same way.

**Cause.** The provider's count of quill's transfers went back, so it took the transfer again. [Withholding](../withholding-after-a-stall.md) tells a place in a queue from its namesake, but not one transfer that was queued twice.

**Fix.** From version 6 of the rules, a consumer drops another consumer's transfer if it has passed that number, and has the same fingerprint on record. It drops a return that it has on record too. The provider's books count each once, so they are right again.

A destination that refused the first copy does not refuse the second. If its return reached the provider before the transfer did again, the books would not cover it, and the funds would be lost.
So the provider [sets such a return aside](passed-on-transfer-lost-after-second-fault.md), until it has taken the transfer again.

| Option | Why not |
| --- | --- |
| Go by the number alone | Tried. If the origin had given up its block too, its next transfer was dropped as a repeat |
| Drop it on the provider | Its record of what it passed on is in the lost block. Each proof would need the destination's number for every origin |

**Tests.** `TestATransferThatTheProviderPassesOnAgainArrivesOnce`, `TestAReturnThatTheProviderPassesOnAgainIsPaidOnce` and `TestARefusedTransferThatTheProviderPassesOnAgainComesBackOnce` failed before the fix.
`TestALaterTransferArrivesThoughItsOriginAndTheProviderBothAbandonedItsNamesake` failed with the number alone.

**Cost.** A hash and a write for each transfer that a consumer takes from another, which was not measured.

**What is left.** A destination on version 5 [keeps no such record](older-reader-paid-twice.md). If the origin gives up a block too, an equal transfer [is taken for a repeat](equal-transfer-taken-for-repeat.md).
The origin may also [have read the lost block](lost-passage-leaves-books-short.md), and the provider may [refuse the second copy itself](delivered-transfer-refunded-too.md).
