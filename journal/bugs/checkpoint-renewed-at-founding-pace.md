# A supervisor renewed its checkpoint at the pace of the genesis's periods

Suspected by an independent tester (a model), in the area of the operator's tools, and then shown on the real programs by the test below.

**How it showed.** After a vote from an `unbonding_period` of 21 days to 8 s, the home's checkpoint stood still, since the next renewal was ten minutes off. With periods that short, it expires first.

**Cause.** `lookEvery` took an eighth of the genesis's unbonding period, and a vote woke nobody.

**Fix.** It takes a fifth of the trust in force: the lesser of the provider's and the profile's. The provider's node wakes the supervisor when a vote changes that.

**Test.** `TestASupervisorRenewsItsCheckpointAtThePaceOfAShortenedPeriod`.

**Cost.** One more query of its own node in each look. With the default periods the pace is ten minutes, as before.
