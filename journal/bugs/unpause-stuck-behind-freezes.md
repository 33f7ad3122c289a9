# The end of a pause never reached a ledger that refused many freezes

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A ledger's state was over three quarters full. The issuer froze 1,600 accounts and ended a pause. After 120 s that ledger was still paused.

**Cause.** Each refusal moved the only cursor back, so no try got further than one round trip's worth of rulings.

**Fix.** Under version 6 of the rules new rulings go on whatever comes back. [The design](../decrees-in-arrears.md) has the options.

**Test.** `TestAFullLedgerTakesAPauseAndAnUnfreezeBehindTheFreezesThatItRefuses`. `TestASuccessorRepeatsTheFreezesThatWereRefused` guards the new entry through a takeover.

**Cost.** Each pass repeats all that was refused, where it used to stop after about 1,000.
