# After a long pause, a holder who left late in an outage paid nothing

**What was still open is a limit:** [no rule can charge an outage from before version 4 rightly](../onsets-before-version-4.md).

**Found by.** An independent tester (a model), who tried the newest fixes to penalties. It was never released.

**How it showed.** v3 was down, lost its seat for longer than `unbonding_period`, and regained it. Alice undelegated at 60% of the window. Bob, who stayed, lost 10,000 of 100,000, and she lost nothing. The audit passed.

**Cause.** An onset that is no longer liable gives way to the lowest height that is. That height fell in the pause, where v3 had no stake in the set, and nothing took its place. The audit and the stake model did the same.

**Fix** (rules 4, `history/seatings.go`). The provider notes each block that gives a validator a seat, until the horizon passes it, and charges the first such block after that height.
The report suggested that the consumer name its last resumption, but a second pause would then spare all who left before it. Reading the update log for the seat has no bound.

The audit looks for the next block at which the set gains the validator. The stake model walks its own past.

**The same kind.** The tester suspected three more by reading. Each showed in the harness, and none was run on real programs.

| What was wrong | Now |
| --- | --- |
| A ban for double-signing excused a report, but not the larger stake of its onset. Holders who had joined in between paid nothing | An onset that opens a penalty charges the window's end too |
| After a vote shortened `downtime_window`, an open window kept its length, but its first tenth shrank. A holder who left a validator that was signing paid | The tenth is of the window's own length |
| A window from rules 3 had no onset, and a paused one lasts for ever. So a standby's first outage spared its leavers, however long after the upgrade | Its onset is sought among the blocks counted under rules 4. That removed a special case |

**Tests.** The four in `provider/liable_onset_test.go` failed without the fixes. `TestTheAuditDemandsTheFirstLiableSeatOfAnOutage` holds the audit.

**Cost, and limits.** Two small records for each seat that is given, for an unbonding period. A seat from before rules 4 is in no record, so a pause that ended by then still spares leavers.

**Still open.** `TestAnOutageWhoseLongPauseEndedUnderEarlierRulesIsChargedFromItsNextSeat` is expected to fail. Its holder leaves after the seat and before the upgrade. One who left 15 s after the upgrade paid.
The seat is the lesser cause: no block that was counted under earlier rules is ever an onset.

**No rule mends it whole.** Earlier rules kept how many of a window's blocks were attended, and not which. Take two outages in which Alice leaves after three misses, and the validator then signs one block, in the window's first tenth or later.
Under rules 4 she owes 0 in the first and 20 in the second. Under rules 3 both leave the same records of stake and attendance, to the byte, as `TestEarlierRulesKeepTheSameRecordsOfOutagesWithDifferentOnsets` shows.
Only old blocks tell them apart, and a node may have pruned those. So a rule must spare the one or wrong the other. It spares, which is what the rules promised when she left.

**An attempt, undone.** A window with no attendance at all took its first block as the onset, and the seat was sought block by block. The open test then passed.
But a holder whose leaving unseated a healthy validator, which missed its last block, lost 20 of 2,000 for an outage after its return, on the provider and on a consumer. Under rules 4 she loses nothing.
Earlier rules did not keep where a window had paused. For its own windows the provider could find that in the update log, but the search has no bound, and would mend only those that were never attended.
