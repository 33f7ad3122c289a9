# A ledger that was three quarters full refused a pause

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A user filled an allowed ledger to 77%. The issuer paused, and 47 s later a holder still paid 700 there.

**Cause.** A pause is an entry among the bans, so it was held to the room for arrivals.

**Fix.** Under version 6 of the rules a pause needs no room.

**Test.** `TestAFullLedgerTakesAPauseAndAnUnfreezeBehindTheFreezesThatItRefuses`.

**Cost.** A state can exceed its limit by one entry for each issued currency.
