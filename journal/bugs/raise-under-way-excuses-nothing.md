# A report of downtime was weighed against a ban's old slash while its raise waited

**Found by.** An independent tester (a model), while testing the fixes for excused reports.

**How it showed.** A banned validator had graver evidence and then a report of downtime in one packet. The ban's slash rose to 165,000 and the report's was 150,000, so the report was to be excused. Both were collected: a holder lost 105,000 where she owed 55,000. The audit passed.

**Cause.** `outweighsBan` took the amount in the record. Once a slash is fixed, that rises only with the next sweep, five blocks after the evidence. The model of stake had the same mistake, and the audit never asked whether a penalty for downtime outweighed the ban.

**Fix.** Under version 4 of the rules, the heaviest proof that waits for a sweep counts too, in the provider and in the model. The audit refuses a penalty for downtime that begins after a ban, unless one of its proofs outweighs that.

**Tests.** `TestARaiseThatWaitsForItsSweepExcusesDowntime`, `TestTheModelExcusesDowntimeWhileARaiseWaits` and `TestTheAuditNoticesAPenaltyForDowntimeThatTheBanExcuses` fail without their fixes. `TestUnderTheThirdRulesARaiseThatWaitsExcusesNothing` fails if the fix reaches older rules. On real processes the holder now loses 55,000, and the new audit objects to the old nodes' history.

**Cost.** One more record is read for a report against a banned validator.

**Limits.** If different holders had their peaks at different heights, the ban's slash ends above that of its heaviest proof. Only the sweep can find that sum, so the excess counts from the sweep on.
