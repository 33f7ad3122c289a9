# A cut of minutes ago made a frozen leader cost 10 s

**Found by.** An independent tester (a model), in the [fix for full links](../lateness-makes-no-traffic.md). No release had it.

**How it showed.** Four validators were cut off for 5 s, twice, with 45 s or more between. Then one froze, and no block came for 9 to 10 s.

**Cause.** Patience grows after two late samples in a row. A running ledger asks nothing, so the late answers at the ends of two unrelated cuts were such a pair. An old sample was hidden, but not forgotten.

**Fix.** A block that is final in round 0, within the ledger's usual patience, clears both samples. A sample is also forgotten if the next question is asked after it has expired.
That goes by the time of the question. By that of the answer, a queue of over 7 s would never give two in a row.

**Tests.** `TestPastCutsDoNotLengthenTheWaitForAFrozenLeader` and `TestLateAnswersAgreeOnlyIfTheSecondQuestionFollowsTheFirstAnswer`. Both failed before.
In the tester's script the longest wait is 1.1 to 1.5 s, in two tries with 45 s between the cuts and three with 5 s. Its control gives 1.1 s.

**Cost.** 52 validators that restart behind one link [have their pace again](stall-keeps-link-full.md) after 48 s, where it was 32 s, in a script that looks every 15 s. A queue that returns after a timely block must be measured afresh. Two cuts with no timely block between them still count as one queue.
