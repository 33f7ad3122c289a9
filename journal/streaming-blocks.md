# A block as a stream

## The problem

At `5d3b21d`, with Quill alone on the wide exam, a block was final 312 ms after its stamp, where three direct crossings take 134.
The calm p99 was 1,479 ms against a floor of 1,236. The engine was one type of 136 methods that ran blocks and flushed under its lock.
A block went as a parcel and a remainder, joined by a splice, and transactions reached leaders by three routes with three records.

The plan was to split the engine first and keep the simulator's fingerprints. Moving the packages kept them (`0e44ffc`, seeds 1 to 8).
The split did not: once a flush is a job, every message leaves at another time, so the split and the stream came in one commit
(`2f905f4`), guarded by the simulator's promises and then by [a second reading](engine-review.md).

## Decisions

**The block is whatever the ledger makes of the parts.** The obvious stream has the leader run each part and send only what was valid. That
needs the block's time, attendance and packets 700 ms early, which would have added half a second to every stake change and cut the attendance
short. Running packets after the transactions would have changed the rules, and the audit with them. So parts go out unrun, and the opening goes
last but two. Everyone runs the same `Add` on the same list and leaves out the same. That removed the splice, its list of omissions and the leader's
second way of building. The stake lag stayed at 2.4 s.

**Helpers are near the leader.** The design we started from had each node choose between the leader and a near relayer. But a helper next to the
leader is one crossing from everyone, and the leader knows its own round trips, so nobody else needs to know anything.

**The leader names the collectors,** at even steps through its peers sorted by distance. Eight at random leave a region of 27% without one in 8% of
rounds. It also removed a special case, in which validators disagreed about whether the leader collects alone.

A leader once also sent the commit certificate to everyone whose prepare it had not seen. Across continents that is the whole far region, about 300 KB a block by
arithmetic, to validators that are about to get it from next door. It now does so only without collectors or with short blocks. The price is that a validator that missed
the block altogether learns of its end 250 to 550 ms later, and the test of that case was relaxed to match. The two were not timed against each other on machines.

**The leader sends almost nothing.** This was the wrong guess. In `2f905f4` the leader announced each part to everyone, since 149 small writes take 2 ms on
loopback and the link then proves who spoke. The simulator agreed, with a p99 of 1,303 ms. On 150 one-core machines it was 1,599, worse than before
the rewrite. The leader's own trace showed why: a write through those machines' tunnels costs about 0.2 ms, so each announcement held its only thread for 30 ms,
four times in the last 110. Blocks alternated between 1,500 and 2,400 transactions, because forwards lay unread past the cutoff. `ca05f7c` signs the word on a part and
lets it ride with the shards, sends the proposal to four fifths of the power first, and gives a node two threads even on one core.

| Quill alone, near placement, one run each | Calm p99 | Stamp to final, median | Leader's own time from due to header |
| --- | --- | --- | --- |
| `5d3b21d` | 1,479 ms | 312 ms | |
| The stream, announced by the leader (`2f905f4`) | 1,599 | 237 | 11 to 166 ms |
| Signed words (`ca05f7c`), with vector signatures, the flat state and the compact form | 1,351 | 187 | 3 to 48 |

The second step holds more than one change, and these machines cannot part them cheaply. The simulator can, for those that are the engine's.

| Simulator, 45 one-core validators, calm, one seed | p99 in A, B and C, ms | Stamp to final in A, B and C |
| --- | --- | --- |
| **As built** | 1,223; 1,199; 1,311 | 151; 155; 214 |
| Helpers anywhere | 1,319; 1,303; 1,415 | 275; 261; 319 |
| No part before the due time | 1,343; 1,327; 1,423 | 277; 267; 327 |
| No part 30 ms before the end | 1,247; 1,223; 1,335 | 198; 182; 244 |
| The leader collects alone | 1,511; 1,479; 1,455 | 200; 233; 295 |

## Short blocks

At `block_interval=250ms` the far region's p99 was 2,431 ms, with 2.3 blocks a second. Its forwards went to a leader whose turn was over when they arrived.
An entry node now aims at the first of three coming blocks that it can reach. That gave 1,447 ms and 3.7 blocks a second. Two causes were left. A miss is
found out only when the block is final, which costs two more blocks, so near a cutoff a transaction now goes to both leaders, and the margin widens when a block
takes most of the interval. And every fourth leader waited a full 200 ms for the far region's commits; it now stops when they are in. In the simulator the two
took that region from 903 ms to 611.

**On machines the goal of 700 ms is missed by a factor of two,** and those changes did not help.

| 150 one-core machines, 250 ms blocks | Worst region's p99, near; far | Blocks a second |
| --- | --- | --- |
| With both changes (`736432b`) | 1,471; 1,311 | 3.1 |
| With collectors in the far region, and longer pauses between parts (`9057024`) | 1,551; 1,687 | 3.4 |

The trace shows why. At this pace a block has no lead: its first part arrives 56 ms *after* its stamp, where with one-second blocks it arrives 440 ms before. So a block
is final 249 ms after its stamp at the median, which is the whole interval, and any delay passes to the next. The slowest blocks were mostly the largest validator's, whose one core
also serves the most users: it stamped up to 200 ms late and took up to 280 more to reach a quorum. The simulator does not show this. Four cores were not tried.

Letting a leader keep its turn for a second was not built. A block cannot be proposed before its parent is final, and that alone takes a leader in the far
region 280 ms, so one such leader would hold the ledger under four blocks a second for its whole turn.

## Not built

Autobahn spreads data apart from consensus, so that a backlog is already everywhere when a block names it. Every validator would then send to every other all the
time, and the trace above shows that messages, not bytes, are what these machines pay for. [Bounding the recovery](bounded-recovery.md) met the goal without it.
