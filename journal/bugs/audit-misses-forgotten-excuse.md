# The audit passed a provider that forgot an excused report

**Found by.** An independent tester (a model), while testing [the fix for the order of reports](ban-makes-order-of-reports-matter.md).

**How it showed.** On nodes from before that fix, a holder paid 0 of the 5,000 that he owed, and `harbor-lab audit` passed. Current nodes were right.

**Cause.** The audit demanded that a penalty record only the proofs of the present block. One that a ban had excused earlier could be recorded or not.

**Fix.** In the block that opens a penalty for downtime, it also demands the earlier proofs that came under version 4 of the rules and are surely still liable.

**Test.** `TestTheAuditNoticesAnExcusedReportThatALaterPenaltyForgets` takes the record out of that block. Before the fix, the audit objected only five blocks later, to the charge that the test leaves in.

**Cost.** None.

**A second fix.** The audit also passed a provider that excused every report. It now demands a penalty in the block of any report whose slash exceeds the ban's.
`TestTheAuditNoticesAnExcusedReportThatOutweighsTheBan` takes such a penalty out of a record, and got no error before.

**Limits.** For the ban's slash it takes the most that this can have been in that block. It does not weigh a report in the tail of a long outbox, which the provider may put off.
It demands no excused proof in a block that records 1,000 heights, since the provider may have had no room.
