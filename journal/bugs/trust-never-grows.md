# `trust_for` never grew again after a vote for longer periods

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A network voted `unbonding_period` up from 30 s to 21 days. Fresh network files still had a `trust_for` of 20 s, and a validator that was stopped for 25 s refused to start.

**Cause.** `FollowPeriods` only took the minimum, and an export passed on its home's value.

**Fix.** It also raises the trust, but only of a checkpoint that is of the very block whose settings were read. An earlier set may have been paid under the short period. A later checkpoint may be
from after a vote back down, which a lagging or lying node's answer does not show. The supervisor's refresh, an export and a command's hourly look all do so.

The settings in force are not enough. After a vote that lowers `trust_period`, a consumer may still date an old set under its long lease. So the trust rises only to what the longest
`trust_period` and shortest `maturity_period` above the horizon allow. `provider.TrustQuery` reads those from the proof of the overview, so nodes need no new query.

**Test.** `TestTrustGrowsOnlyForACheckpointOfTheBlockThatWasRead`.

**Cost.** A `trust_for` that was lowered by hand in `profile.json` is raised again. A running node keeps the shorter trust of its start; if it stops for that, its supervisor starts it with the new one.
