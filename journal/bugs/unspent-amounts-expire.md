# Accepted transactions that succeed without spending their stated amount can expire

**Open.**

**Found by.** An independent tester (a model), who attacked [the fix for small bids](small-bids-outlast-their-life.md).

**How it showed.** On four real validators, a node accepted 4,000 payments of 49 to their own sender. That sender then spent all but their fees through another node.
Each block saved 49 to 98, and 833 and 882 expired in two runs. Release 0.4.0 saved only 80. Only that sender's transactions suffer.

**Cause.** A leader sets aside the amounts of the first few, which leaves next to nothing for more fees. It stops doing so once one has failed, but these succeed and leave the funds in place.
By reading, so would a deposit with its withdrawal, or two accounts that pay each other.

**Tried.** Leaders counted only the fee of every accepted transaction. That saved all, but a sender could then make a leader check transactions that cannot pay, and `TestALeaderTakesFromAllEntryNodesNoMoreThanASenderCanPay` failed.
Left to try: count only fees for a purse whose balance fell by less than its saved transactions had stated.

**Test.** `TestAcceptedPaymentsToOneselfAreSavedThoughTheFundsBarelyPayTheirFees` is expected to fail. It saves 4,873 of 6,000.
