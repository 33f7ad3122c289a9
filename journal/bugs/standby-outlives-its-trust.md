# A standby ran on past its trust

An independent tester (a model) found it, in the area `operators`. A standby was cut off for 35 s with a `trust_for` of 20 s, and then took blocks on its old set's word.

**Cause.** Only nodes without keys were checked while they ran. It is [the same bug](unseated-validator-outlives-trust.md), found twice.

**Fix.** Every node is checked, before each event.

**Test.** `TestAValidatorThatOutlivesItsTrustStopsBeforeItsNextEvent/on_standby` fails without the check.

**Cost.** Such a host stays down until its operator joins with a newer file.
