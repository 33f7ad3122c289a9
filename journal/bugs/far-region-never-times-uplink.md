# Between regions over 400 ms apart, a burst stalled the ledger and mostly expired

**Found by.** An independent tester (a model).

**How it showed.** Four real validators stood in two regions 450 ms apart. For 8 s they were offered transactions of 4 KB, with a minute to live. The table has how many of the accepted ones expired in each run.

| Program | Uplinks of 2.5 Mbit/s | Uplinks of 10 Mbit/s |
| --- | --- | --- |
| Release 0.4.0 | 0 of 413, 0 of 412 | 0 of 1,283 |
| With [a change that was undone](early-queue-underrates-uplink.md) | 1,447 of 1,693, and three runs like it | 1,516 of 3,369, 483 of 2,370 |
| Without that change | 0 of 582 to 1,452 of 1,791, in five runs | 436 of 2,010, 528 of 2,194 |
| With the fix | 0 of 299, 0 of 370, 0 of 317, 47 of 733 | 0 of 1,467, 0 of 1,230 |

**Cause.** Answers that take over 400 ms count as queued, and a node whose answers have queued [does not widen its padding](stall-keeps-link-full.md#padding-after-a-restart). Distance alone did that to about half of the nodes in a trace.
Their only trial then took 10 ms, which is too short to count as a queue, and so set no limit. They believed in an unlimited uplink, and accepted and proposed far more than it carries.

**Wrong guess.** The tester's first runs laid the stall on the change that was undone. But two later runs without it stalled too, for up to 18 s, and lost three quarters or more.

**Fix.** If such a trial has asked a peer over 400 ms away, the rate that it has shown becomes the limit. Later trials behind real shards raise that. No more padding is sent, so a shared link is no fuller, and there is no new threshold.

**Cost.** Those nodes can underrate a fast uplink until load corrects that, and refuse more of a first burst. With 500 Mbit/s, 2,831 were accepted and saved, against 2,420 without the fix (one run each).

**What is still open.** The 47 expired at a node that [had not yet ended any trial](far-node-times-uplink-late.md).

**Test.** `TestANodeWhosePeersAreFarFindsItsUplinksRate` failed before.
