# A holder who left halfway through an outage paid nothing, if the window then paused for long

Found by an independent tester (a model), who tried the newest fixes to the rules. It was never released.

**How it showed.** v4 was down. Alice undelegated after 52 of its window's 100 blocks, which cost it its seat. 700 blocks later Bob's stake seated it again. He lost 70,000, and she lost nothing.

**Cause.** [The earlier charged height](leaver-pays-for-later-outage.md) was a tenth of the way through the window's provider heights, with its pauses. It fell where v4 had no seat, so only the end was charged.

**Fix** (rules 4, `history/absences.go`). The provider notes when a validator loses its seat and when it gets one again, and takes the tenth of the heights at which it had one. Reports keep their format.
The audit and the stake model find the same height another way, from the set after each block.

| Other rule | Why not |
| --- | --- |
| The last height with a seat before the pause | After a stray miss, it charges a holder whose leaving unseated a healthy validator |
| The first height plus a tenth of `downtime_window` | That too can follow a pause, and the setting counts a consumer's blocks |
| Count the seats from the update log | A day's window can span 86,400 updates, and a pause has no bound |

**Test.** `TestAPauseDoesNotMoveTheStartOfAnOutage`, on the provider and on a consumer. Its long pause failed without the fix. Its other cases hold that an early leaver is still spared.

**Cost, and limits.** One write when a validator leaves the set or returns, and one read for a report. The newest 256 absences of a validator are kept, which bounds the record.
An older one, or one that began before rules 4, counts as time with a seat, as all did before. Stake that is no longer liable when the window ends cannot be charged.

[An exact onset](early-leaver-skips-downtime-slash.md) has since replaced both the tenth and the record of absences.
