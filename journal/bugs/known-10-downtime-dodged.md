# A validator attended far under 5% of a window and was not punished

**Found** by an independent tester (a model), in the area `known`: it was known from reading that 1.4% was enough among 150 validators.

**How it showed.** A validator came back six blocks before the end of a window of 400, had attended 1.2% of it, and got no penalty.

**Cause.** A window ended only at a missed block, and each attendance cleared the leaders that had left the validator out. So the window ran on until the duty was done, however long that took.

**Fix** (rules 4, `internal/crosschain/attendance`). In the second half of a window that was never paused, an attendance no longer clears those witnesses, and the window ends at its length even in an attended block.

| Other rule | Why not |
| --- | --- |
| Keep the witnesses of the whole window | Honest leaders' misses at its very start would then back a minority's word for all the rest. `TestTheWordOfAThirdReportsNobody` forbids that |
| Only in windows of over 512 blocks | It leaves the dodge in short ones, and the reported case is one |
| In paused windows too | A minority that moves stake can seat a marginal validator only for blocks that it records itself, and collect honest leaders' rare misses over any length of time |

It came after [the long wait](../waiting-for-attendance.md), without which it would have banned more distant validators.

**What is left.** A validator that leaves the set once in each window keeps the old rule for that window, and so does a window that was open at the move to rules 4. It must still attend often enough that its
witnesses never reach a third. [A later rule](paused-window-put-off.md) closed that.

**Tests.** `TestAValidatorThatReturnsJustBeforeItsWindowEndsIsReported` and `TestAttendingBeforeTheWitnessesAddUpDodgesNoReport`, each under rules 3 and 4. A third test plays the minority that chooses the seatings. The audit
looks past an attendance only where the rule does.

**Cost.** One more write when a window opens. A validator that is repaired in a window's last 5% is now punished. The supervisor's `penalty_after` already named that block, and the manual now says so.
