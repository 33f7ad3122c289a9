# After a vote for shorter periods, a running node kept the old trust

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** The home's `trust_for` had been lowered to 12 s. A node that had not been restarted was cut off for 20 s, and then followed a fork from a founder who had left and been paid.

**Cause.** A node read `trust_for` once, at its start. A follower's home was never lowered at all.

**Fix.** A node takes the lesser of the profile's value and what its newest block's settings allow. The rule moved to `Settings.TrustFor`. A block that is older than the node's reason for trust does not count: replaying a network's first, short periods would otherwise stop a node with a fresh checkpoint.

**Test.** `TestANodeTrustsNoLongerThanItsNewestBlocksPeriodsAllow`.
