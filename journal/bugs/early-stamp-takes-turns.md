# A leader that stamped ahead cost the next one its turn

Found by an independent tester (a model).

**How it showed.** On a quick ledger, one patched validator of four added 0.7 s to its stamps. The honest leader after it was skipped 11 or 12 times in a minute.

**Cause.** The wait for a turn's full block is capped at 1.2 intervals from the present, and was worked out again at each quick block. So it slid on to the grid's point after the false stamp.
Voters fix the turn's end at its first height, and refused the leader's quick blocks after that.

**Fix.** Within a turn, the full block is due at most half a patience after the end that was fixed at its first height.
Our first version left no such room, and so also moved honest turns. `TestQuickBlocksDoNotOutrunAFarOrSlowValidator` then failed in one of its five cases.

**Test.** `TestALeaderThatStampsAheadCostsTheNextNoTurn`. The simulator's forger could not show it, since its blocks were skipped. So a simulated node can now ignore its peers' clocks.

**Cost.** None that we know of.
