# Every retirement raised a false alert of late updates

**Found by** an independent tester (a model), on real processes.

**How it showed.** `harbor_update_lag_seconds` counted the time since the notice, and `HarborLeaseRunningOut` fired.

**Cause.** The metric and the alert's limit were both derived from the lease, which a retirement cuts short.

**Fix.** The lag comes from the time of the newest packet. The alert compares it with the new `harbor_trust_period_seconds`.

**Test.** `TestUpdatesThatComeAfterANoticeOfRetirementEndTheLag`.

**Cost.** One read of the state for each scrape. Operators must install the new alert rules.
