# A validator that was late and behind a cut was banned

**Found by.** The developer (a model), as what [the waits for attendance](../waiting-for-attendance.md#what-is-left) had left. It has been shown in the simulator, and not on real processes.

**How it showed.** A validator 700 ms away, or with flushes of 950 ms, could reach only one other. It followed the ledger, attended nothing, and was banned. With all its links it keeps its seat.

**Cause.** Its request for a long wait went only over its own links. A trial in which leaders waited unasked saved it in all four cases, so nothing else was missing.

**Fix.** The request is unsigned, and so cannot be carried. After each one, the validator has its next commit carried to all who are beyond the cut. A commit that is carried after its height, of a validator that has missed seven blocks, counts as the request.
There is no new message. A leader on release 0.4.0 ignores it.

**Test.** `TestALateValidatorBehindACutKeepsItsSeat`, among 7 and 22.

**Cost.** Up to four messages to each carrier in eight blocks. A validator that returns behind a cut may pass for one that has asked, which costs a wait only if it is still absent.

## It depended on the order of leaders

Version 7 of the rules redrew the leaders, and the test failed. On twelve other networks, the two distant cases among 7 failed 8 times of 24.

**Cause.** Such a validator is always late, so it took its link for thin. It then waited 3 s for the parts of a block whose leader it had no link to, and fetched one block at a time. It stayed 3 to 6 s behind, which is too far to ask for a wait.

**Fix.** A link counts as thin only while the leader is linked, or there is a carrier. Ending only the wait was tried first, and did not help, since a thin link also asks for no later block ahead. The failures fell to 4 of 24.

**What is still open.** Those four are all at 700 ms with blocks of 500 ms. In the one that was traced, the validator fetches every block by its height, and so never gets a carrier. Nothing then takes its request or its commits across the cut.

**A slow disk, at the same redraw.** With flushes of 950 ms a validator attended 5 blocks of 64, where the test wants 6. It signed a late commit at every height, so its signer stayed one flush behind, and the one commit that a leader waited for came too late.
A validator in arrears now leaves out the commit before that one, if its signer is busy. That case failed on none of the twelve other networks, before or after, so the gain is shown on one network only.
