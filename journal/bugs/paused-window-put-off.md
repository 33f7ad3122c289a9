# A validator that left the set could put off the end of its window of downtime

Known from reading: [the fix for unbroken windows](known-10-downtime-dodged.md) left it open. A model showed it in the harness, and did not run it on real programs.

**How it showed.** One of 90 validators left the set for one block, and then attended one block in 28. It had no penalty when its window of 100 had passed, though 5% is the duty.

**Cause.** In a window that had paused, each attendance cleared the leaders that had left the validator out, so they never held a third of the power. That was on purpose. A minority that moves stake can choose such a window's blocks,
and could otherwise collect one rare miss from each honest leader.

**Fix** (rules 4, `attendance/roll.go`). The two cases differ in how often honest leaders miss the validator. So a paused window also counts each leader's misses in its hearing. The leaders with the most for their power are set aside until they hold
over a third, which removes at least as many as any minority can have made. The window ends at a missed block once the rest are half a hearing (256 blocks, or half of a shorter window), and outnumber the blocks attended meanwhile.

This adds a threshold and replaces none. The old test is still the quicker one for a validator that simply stops, and in a small set.

| Other rule | Why not |
| --- | --- |
| Treat a window as unbroken again after a long stay in the set | The validator leaves more often |
| Strike out only the leader that recorded the attendance | One short true outage would then back a minority's word for ever. `TestTheWordOfAThirdReportsNobody` forbids that |

**What no rule can tell.** A validator that is seated only for blocks which leaders with under a third of the power record is not reported. Those are the very records that a minority makes when it frames one that attends.
One that comes back and attends more than honest leaders miss it is also let off, as a repaired one should be.

**Tests.** `TestLeavingTheSetAndAttendingNowAndThenDodgesNoReport` and the audit's `TestAPausedWindowEndsThoughItsValidatorAttendsNowAndThen` failed without the fix. Another plays the minority that collects honest leaders' misses.

**Cost.** One write for each missed block in the hearing of a paused window, of at most 256 counts.
