# Between distant regions, a burst just after a node's start can be accepted and expire

**Open.**

**Found by.** A developer (a model), while checking [the fix for distant regions](far-region-never-times-uplink.md) with its tester's script.

**How it showed.** Four real validators in two regions had uplinks of 2.5 Mbit/s. The burst began about 15 s after their start, unless the table says otherwise.

| Round trip | Accepted and expired |
| --- | --- |
| 450 ms | 47 of 733, in one run of four |
| 800 ms | 168 of 618 |
| 800 ms, the burst half a minute later | 0 of 339 |
| 800 ms, release 0.4.0 | 119 of 594 |

**Cause.** A node has no limit until it has timed its uplink. In both traces, the node whose transactions expired ended its first trial 18 to 21 s after its start, when it had already accepted too much.
At 800 ms its answers had counted as queued for a while, and a node then sends no padding. At 450 ms they had not. We suspect that it kept missing its turn, which is one period in four, but did not trace that.

**Tried.** That fix mends every node that has ended a trial. A low limit before the first trial is left to try. It changes every ledger's first blocks, so it needs all the tests of fast paths.

**Test.** `TestANodeWhoseAnswersComeFromAfarCountsOnNoUnlimitedUplink` is expected to fail. It shows only the case of queued answers.
