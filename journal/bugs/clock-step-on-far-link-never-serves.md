# After its clock was set forward, a node on a very slow link stopped serving

**Closed.** A read now waits for its echo: see [the proof of standing](../proof-of-standing.md#the-nodes-own-promise).

**Found by.** An independent tester (a model), whose area was breaking the fixes for slow clocks.

**How it showed.** A node served over links with a round trip of 5 s. Its clock was set forward by 10 s. It followed every block, and said "still catching up" for as long as the links stayed slow.

**Cause.** [Blocks were dated by the uptime](slow-clock-hides-slow-link.md), which counts a step forward as a sleep. Every later block seemed 10 s older, and the measure began anew only after an echo that took under 2 s.
Stamps that were once ahead did the same. The tester also read that beginning anew could take the old stamp of a block that was locked before a stall, so that a slow clock hid a delay that began just then.

**Fix.** The measure uses `Clock.Awake`, the monotonic clock, which no step enters. It no longer begins anew. It gives up any delay beyond the echoes' round trip less 2 s, by at most one interval for each block.

**Tests.** `TestANodeOnASlowLinkAnswersAgainAfterItsClockIsSetForward`, `TestStampsThatWereOnceAheadDoNotStopANodeOnAFarLink` and `TestAnOldStampAfterAStallDoesNotLetASlowClockHideADelay`. Each failed before.

**Cost.** After stamps that were 10 s ahead, echoes go on for about ten blocks, where one sufficed.

**Still open.** With a round trip of over 7 s, drift or stamps that were once ahead can still keep a node from serving until its links get quicker or it restarts. An echo to a peer of 0.2.0 takes two round trips, so by the rule the limit is 3.5 s there.
`TestStampsThatWereOnceAheadDoNotStopANodeOnAVeryFarLink` is expected to fail. A second tester saw a validator with a drifting clock serve 51% of the time at 7 s, against 100% before the measure came.

No change was tried for that. Such a node sees slow echoes, and blocks that are new by its wall clock and old by the measure. A node whose slow clock hides a slow link sees the same, so to serve the one is to let the other give stale answers.

**Limits.** These follow from the rule, and were not run.
The measure does not see a machine's sleep, so the blocks that waited through one are dated by the wall clock alone. In a large set, the 2 s grow by the time that it takes to ask a third.
