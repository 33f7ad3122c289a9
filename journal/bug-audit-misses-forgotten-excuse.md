# The audit passed a provider that forgot an excused report

**Found by.** An independent tester (a model), while testing [the fix for the order of reports](bug-ban-makes-order-of-reports-matter.md).

**How it showed.** On nodes from before that fix, a holder paid 0 of the 5,000 that he owed, and `harbor-lab audit` passed. Current nodes were right.

**Cause.** The audit demanded that a penalty record only the proofs of the present block. One that a ban had excused earlier could be recorded or not.

**Fix.** In the block that opens a penalty for downtime, it also demands the earlier proofs that came under version 4 of the rules and are surely still liable.

**Test.** `TestTheAuditNoticesAnExcusedReportThatALaterPenaltyForgets` takes the record out of that block. Before the fix, the audit objected only five blocks later, to the charge that the test leaves in.

**Cost.** None.

**Limits.** With over 64 proofs it demands none of the earlier ones, since the provider may have had no room.
It does not check that a ban was large enough to excuse a report, so it passes a provider that excuses them all.
`TestTheAuditNoticesAnExcusedReportThatOutweighsTheBan` takes such a penalty out of a record, and is expected to fail.
