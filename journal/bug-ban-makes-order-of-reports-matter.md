# After a ban, the order of ledgers' reports decided which holders paid for downtime

**Found by.** An independent tester (a model), in the area of stake and penalties, by reading.

**How it showed.** A validator was banned for double-signing, and had been down on two ledgers whose sets had different stake. If the smaller report came first, its holder paid nothing. If it came second, he paid his share.

**Cause.** A ban excuses a report whose slash is no larger than its own, but only while there is no penalty for downtime. The excused report was forgotten.

**Fix.** Under version 4 of the rules the provider keeps the excused proofs. If a larger one then opens a penalty, those that are still liable join it.
The [older rule](bug-cutoff-in-pause-spares-leavers.md) that an onset brings its window's end stays, for a report that was excused before version 4 or found no room.

**Test.** `TestAfterABanTheOrderOfReportsDoesNotChangeWhoPays` failed before the fix. The model of stake has the same rule.

**Cost.** Up to 64 small records for each banned validator, which stay if no penalty follows.

**Limits.** Further heights are forgotten, as is one that the horizon passes before the larger report comes. A report that comes before the ban is never excused, as promised.

**Still open.** `TestNoReportThatABanHasExcusedIsForgotten` is expected to fail: the holder of the 64th excused report pays, and that of the 65th does not. No fix was tried.
