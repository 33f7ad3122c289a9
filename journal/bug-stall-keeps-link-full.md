# A stalled ledger sent more than a running one, so on a shared link its own traffic kept it stalled

**Found by.** An independent tester (a model).

**How it showed.** 52 idle validators needed 4.9 Mbit/s, and shared 10.5. After all restarted, the link stayed full for 100 s. With 7 Mbit/s, one block came in ten minutes.
The script's set-up often failed for the same reason: one late block, as the link was narrowed, began the stall.

**Causes.** [Dials that never fitted the path](bug-slow-path-never-links.md) and [padding](bug-restart-padding-bans-validator.md) were two. With both cured, the ledger still stalled at 7.8 Mbit/s.
A count of all messages showed that 60% of the link carried certificates of skips. Each node asked up to 25 questions a second, each was stale when it was read, and each brought a certificate of 2.3 KB.

**Fix.** [Lateness makes no more traffic](lateness-makes-no-traffic.md).

| 52 real processes on four cores of a busy machine, one run each | Pace is back after |
| --- | --- |
| Before, at 10.5 Mbit/s; all restart | Not in 67 s |
| Dials and padding cured, at 7.8; all restart | Not in 90 s |
| That, and fewer questions while answers queue | 68 s |
| All cures, at 7.4, which is 1.5 to 1.55 times the need; all restart | 49 s, and 51 s in a second run |
| The same, after a cut of 15 s | 34 s |
| All cures, at 10.5; all restart | 33 s |

After the fixes for [old cuts](bug-old-cut-lengthens-waits.md) and [cut handshakes](bug-cut-handshake-hangs.md), the last row took 48 and 49 s, against 32 and 30 s without them. With only the fix for handshakes it took 33 s, so forgetting late answers seems to cost that. Which of its two rules does so was not traced. To clear late answers only after a block that is final within the interval gave 49 s too, and was not kept.

The script looks every 15 s. Blocks came again within 35 s of the restart.

**Test.** `TestValidatorsBehindOneLinkRegainTheirPaceAfterItHasStoodStill` runs 4 to 52 engines behind one queue of 1.5 times their need. Its model shows every path as stalled, so that need includes constant searches for carriers, and is 1.5 to 1.7 times the true one. It also passed a run with the true need. With the rules switched off, the case of 13 fails, and those of 4 and 20 do not. The other two causes have their own tests.

**What remains.** The link is still full for 15 to 30 s while 1,326 handshakes pass, with TCP's repeats of them. Handshakes are not paced.

And the script's set-up still fails often: in five of the last nine runs, which were all four at 7.2 Mbit/s and one of two at 10.5, the narrowing of the link cost 11 to 18 blocks of the next 20. That is [an open bug](bug-pause-on-shared-link-costs-blocks.md).
