# On thin links, a backlog of large transactions took most blocks, and accepted fresh ones expired

**Found by.** An independent tester (a model), in [the fix for thin links](backlog-passed-by-on-thin-links.md).

**How it showed.** Four validators had uplinks of 500 kbit/s. A backlog of 16 KB transactions took about two blocks in three whole. Of about 700 small ones with 30 s to live, 33 to 142 expired in five runs.
The code before that fix lost none in two runs, and release 0.4.0 lost 0 and 8.

**Causes.**

1. The backlog's eighth was rounded up to one transaction in every block, which can be the whole block.
2. A backlog may also fill what fresh transactions leave of the window. But a leader that starts late has room for only half of the window, and the backlog was served from that first. This one is older, and explains why a run without the rounding still lost 91.

**Fix.** The share is rounded up [by the turn's lot](large-urgent-never-taken.md), so that it is an eighth on average. Beyond its share, a backlog gets only what fresh transactions leave of the room that the leader really has. What it cannot use goes back to them.

That alone left blocks nearly empty in the opposite case. A backlog of small transactions took its 2 KB, and a fresh one of 16 KB did not fit beside them. So a block that cannot hold both the share and the largest transaction now goes to the backlog first in one turn of eight, and otherwise to fresh ones.

| Real processes, the tester's script | Fresh ones accepted | Expired | Median wait, s |
| --- | --- | --- | --- |
| Before | 614 | 107 | 18.2 |
| After, each of two runs | 1,080 | 0 | 0.8 and 0.9 |

**Cost.** The backlog waits longer: 47 to 50 s at the median there, where it was 25 s. None of it expired.

**Tests.** `TestABacklogOfLargeTransactionsHasAnEighthOfThinBlocks` and `TestABacklogOfSmallTransactionsLeavesMostThinBlocksToALargeOne`.
