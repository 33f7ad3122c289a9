# A test demanded attendance that the rules do not aim at

`TestQuickBlocksDoNotOutrunAFarOrSlowValidator` let a validator settle for 24 turns, and demanded three of the next 24. With [less padding](bug-restart-padding-bans-validator.md), one case attended five and then two.

That is as designed. A validator [asks for a wait](waiting-for-attendance.md) only once its arrears reach an eighth of the window, and one that has attended well has none. With the old padding and 10 ms more distance, one span of 24 had a single turn.
To let leaders wait after one missed block, and not seven, did not mend it.

The test now lets a lead from the first 24 turns make up for one turn of the second. The faults, the timing and the rate of one in eight are unchanged. It is thus weaker by that one turn.
