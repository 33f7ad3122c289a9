# A pause waited behind a list of freezes

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** An issuer with three allowed ledgers froze 3,200 accounts and then paused. The pause took 52 s to reach Tessel, where 43 more payments succeeded.

**Cause.** Rulings went strictly in order, and all destinations shared 256 a block.

**Fix.** Under version 6 of the rules a pause, or its end, goes ahead. Each of up to four destinations gets 256 rulings a block, and `asset show` says how many wait. [The design](../decrees-in-arrears.md) has the options.

**Test.** `TestAPauseGoesAheadOfFreezesThatWait`.

**Cost.** A block can hold 1,024 decrees, not 256. Each block of an issuer's ledger reads one more entry for each destination.
