# After a ban, the order of ledgers' reports decided which holders paid for downtime

**Found by.** An independent tester (a model), in the area of stake and penalties, by reading.

**How it showed.** A validator was banned for double-signing, and had been down on two ledgers whose sets had different stake. If the smaller report came first, its holder paid nothing. If it came second, he paid his share.

**Cause.** A ban excuses a report whose slash is no larger than its own, but only while there is no penalty for downtime. The excused report was forgotten.

**Fix.** Under version 4 of the rules the provider keeps the excused proofs. If a larger one then opens a penalty, those that are still liable join it.
The [older rule](cutoff-in-pause-spares-leavers.md) that an onset brings its window's end stays, for a report that was excused before version 4 or found no room.

**Test.** `TestAfterABanTheOrderOfReportsDoesNotChangeWhoPays` failed before the fix. The model of stake has the same rule.

**A second fix.** The first kept one list of 64 for each validator, and forgot the rest. Each proof now has its own entry, which goes when the horizon passes it.
The bound is on work instead: penalties take 1,000 in a block, lowest first. Until one has taken all, it holds the horizon and its validator stays in jail.
`TestNoReportThatABanHasExcusedIsForgotten` failed before, and now plays up to 1,011 excused reports. It runs the real ledgers in one process.
`provider/excused_test.go` has a test each for the hold on the horizon, the wait in jail and the dropping of old proofs. Each fails with its rule taken out.

**Cost.** Two small records for each excused provider height, for an unbonding period.

**Limits.** A report that the horizon passes before the larger one comes is no longer liable. One that comes before the ban is never excused, as promised.
The model takes all proofs at once, which differs only beyond 1,000.
