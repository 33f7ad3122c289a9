# A holder who leaves in the first tenth of an outage pays nothing

Known from reading, as the price of [sparing those who left before an outage](bug-leaver-pays-for-later-outage.md). A model showed it in the harness. **Still open.**

**How it shows.** v1 stops on a consumer, with a window of 200 blocks. Alice undelegates 2,000 eight blocks later, and loses nothing to a slash of 1%. By default she has 2.4 hours.

**The provider cannot tell from a report.** Take two histories. In one, v1 stops for good. In the other it misses one block, attends nine, and then stops. Both give the same report in every field. Alice left an outage in the first, and a
validator that was signing in the second. So any rule on today's report either spares both or charges both.

**What was tried.** The consumer can tell. In a trial it moved the report's first P to each miss that follows an attendance in the window's first tenth, and the provider charged exactly that P. Alice then paid, and the holder who left after a restart did not.
But a report does not say which rules made it. With a consumer that reported as under rules 3, the holder who had left a healthy validator lost 20 of 2,000. Slashing her is worse than sparing Alice, so the trial was dropped.

**What would mend it.** The consumer must say where the outage began, in a way that an older report cannot be taken for. An added field would make a provider on older rules throw the whole report away. A second entry in the outbox would not,
but the audit, the simulator and both models must then learn it. That was not built.

**Test.** `TestAHolderWhoLeavesEarlyInAnOutagePaysForIt`, expected to fail.
