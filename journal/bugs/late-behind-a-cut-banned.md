# A validator that was late and behind a cut was banned

**Found by.** The developer (a model), as what [the waits for attendance](../waiting-for-attendance.md#what-is-left) had left. It has been shown in the simulator, and not on real processes.

**How it showed.** A validator 700 ms away, or with flushes of 950 ms, could reach only one other. It followed the ledger, attended nothing, and was banned. With all its links it keeps its seat.

**Cause.** Its request for a long wait went only over its own links. A trial in which leaders waited unasked saved it in all four cases, so nothing else was missing.

**Fix.** The request is unsigned, and so cannot be carried. After each one, the validator has its next commit carried to all who are beyond the cut. A commit that is carried after its height, of a validator that has missed seven blocks, counts as the request.
There is no new message. A leader on release 0.4.0 ignores it.

**Test.** `TestALateValidatorBehindACutKeepsItsSeat`, among 7 and 22.

**Cost.** Up to four messages to each carrier in eight blocks. A validator that returns behind a cut may pass for one that has asked, which costs a wait only if it is still absent.
