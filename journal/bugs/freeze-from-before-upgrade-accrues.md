# A ban from before version 6 stopped no interest

**Found by.** An independent tester (a model), during a recorded upgrade from 0.4.0.

**How it showed.** A borrower who was frozen when the ledger moved passed his limit within a minute, and the issuer liquidated him.

**Cause.** Only a change of a ban started its stopwatch. [The first fix](frozen-borrower-is-liquidated.md) had left that as a limit.

**Fix.** An issuer's ledger notes the time of its first block under version 6. A standing ban without a stopwatch counts from then, so no list is scanned.

**Test.** `TestBansFromBeforeVersionSixAreTimedFromTheMove`.

**Cost.** One more entry, and one more read in each block of an issuer's ledger.
