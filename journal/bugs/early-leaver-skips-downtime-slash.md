# A holder who leaves in the first tenth of an outage paid nothing

Known from reading, as the price of [sparing those who left before an outage](leaver-pays-for-later-outage.md). A model showed it in the harness, and then on real programs.

**How it showed.** v1 stops on a consumer, with a window of 200 blocks. Alice undelegates 2,000 eight blocks later, and loses nothing to a slash of 1%. By default she has 2.4 hours.

**The provider cannot tell from a report.** Take two histories. In one, v1 stops for good. In the other it misses one block, attends nine, and then stops. Both give the same report in every field. Alice left an outage in the first, and a
validator that was signing in the second. So any rule on today's report either spares both or charges both.

**What was tried.** The consumer can tell. In a trial it moved the report's first P to each miss that follows an attendance in the window's first tenth, and the provider charged exactly that P. Alice then paid, and the holder who left after a restart did not.
But a report does not say which rules made it. With a consumer that reported as under rules 3, the holder who had left a healthy validator lost 20 of 2,000. Slashing her is worse than sparing Alice, so the trial was dropped.

**Fix** (rules 4, `attendance/onset.go`). The ledger that counts attendance keeps each window's onset: the first miss after all that the validator attended in the first tenth. A consumer writes it to its
outbox as a second entry. A provider on older rules cannot decode that entry and drops it, but still takes the report, which is unchanged. Rules 4 charge the report's last P and the onset's.

This replaces the provider's estimate, and [its record of absences](paused-window-spares-late-leaver.md) is gone. One special case is new: a validator's last block before it loses its seat is never the onset.
No later block could show that miss to be a stray one, and the holder whose leaving unseated a healthy validator would pay.

**The judges.** The audit and the stake model shared one function for the old estimate. Now the rule follows the onset block by block, the audit goes back from the window's end, and the stake model, which the simulator
and the cross-chain test use, goes forward twice. Each demands the very entry, or none. The audit also counts witnesses and misses from the window's true opening, with the setting that the ledger had at each block,
and strikes out whole leaders. It used to take any stretch of the window, and fractions of a leader.

**Tests.** `TestAHolderWhoLeavesEarlyInAnOutagePaysForIt` was expected to fail, and now has six cases. Two more in its file hold the special case and the older provider.
`TestTheAuditEndsAWindowAndFindsItsOnsetExactlyAsTheRuleDoes` plays 300 windows, and the audit must refuse a report at each block before the rule's.
Two cases of `TestAPauseDoesNotMoveTheStartOfAnOutage` held that an early leaver is spared. They now hold that she pays.

**Cost, and limits.** One more entry in the outbox for each report, a read in each block for each open window, and a write when the onset moves.

- A validator that signs one block late in the first tenth lets off those who had left by then. Its record is that of a restart and a later outage.
- A window that a provider on rules 3 reads is charged only at its end. So was one that opened before its ledger moved to rules 4, until [a later fix](cutoff-in-pause-spares-leavers.md).
- For the provider's own windows, the audit and the simulator still share the search for the opening, and [may find several](audit-lax-on-own-downtime.md).
