# A validator that asked two blocks late got no answer

Found by the random exam: on the build that added [the wait for attendance](../waiting-for-attendance.md), seed 23 had waits of 2,332 ms against a bound of 2,044. That change had only shifted the timing. Later ones shifted it again, so that the seed passed with the fault still there.

**How it showed.** A cut left v0 with one good link, to the leader of block 64. It had that block 439 ms after it was due. Its nearest collector was beyond the cut, so 350 ms later it asked the leader for the certificate.
The leader had finished block 65 by then, and said nothing. v0 learnt that it was behind only from a question of its own, and saved block 64 after 1,727 ms.

**Cause.** A node answers such a request with its head's certificate. For any older height it had nothing to send.

**Fix.** It sends its status then, and the validator fetches the blocks. Applied to that one request in the old build, the block came after 1,118 ms, and the seed passed.

**Test.** `TestAValidatorThatAsksForACertificateTwoBlocksLateIsToldToFetch` fails without the fix.

**Cost.** One status for each request that is two blocks late, out of the asker's budget.
