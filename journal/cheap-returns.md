# Cheap returns

A host that is three quarters full should keep 0.9 blocks a second while 30 of its 150 validators restart. [The last trace](tracing-a-restart-storm.md) left four crude cuts, and a suspicion that handshakes cost five times their floor.
Five changes came of this entry. They remove work, but **the goal is still missed**.

Counts and profiles are from 300 nodes on six cores of a busy AMD EPYC (family 26), with a build that counted messages by kind. Each is one run. The pace of one build ranged from 0.30 to 0.63 there, so those runs say little about pace.

## Where the storm goes

| Work, before these changes | Core-seconds |
| --- | --- |
| 8,070 handshakes, both sides | 8.5 |
| Dials and accepts | 2.0 |
| Replaying about 55 blocks at each of 60 nodes | 7.1 |
| Handling 103,000 statuses, without reading them from the socket | 4.3 |
| Starting 90 processes | 3.0 |

The host has 1.1 cores to spare, and a second of blocks takes 3.2 core-seconds. A storm that lasts 10 s may cost four blocks, so it may take about 24 core-seconds if no round is lost. These five rows alone are 25.

**Wrong guess:** that returning nodes spend their time fetching blocks. They fetched hardly any. They were replaying their own logs.

## The handshake is near its floor

One side draws an X25519 key, agrees on a secret, signs once and checks two signatures. With Go's library that took 0.26 ms. `BenchmarkRestart` took 0.41 to 0.52 ms for a whole link, and the storm 0.53 without the dial.
So the most to gain is half, and not four fifths. A pair of nodes already makes one handshake, and parsing the certificate does not show in the profile.

| Tried | Result |
| --- | --- |
| Raw system calls, and one write for all that a side has to say | 0.47 to 0.50 ms in three runs. In the storm, a handshake cost 2.4 times its key exchange and checks, both with and without. Dropped |
| That, and growing the goroutine's stack at once | 0.45 to 0.52 ms. Dropped |

To go below the floor needs a secret that outlives the process, or one link for all of a validator's ledgers. The restart rules rely on [a full handshake](peer-links.md#the-handshake-is-the-restart-rules-challenge), so neither was tried.

## What changed

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A large set saves a small state every 30 blocks | Core-seconds that returning nodes spend on final blocks in 20 s | 7.1 | 1.1 to 2.6 |
| A node that is busy running blocks sends no `Spare` | Messages in its test | 33 | 0 |
| No roll call until the last links are made | Calls and answers | 8,000 and 15,500 | 2,200 to 5,700 |
| No ping follows an answer, and a link's second ping comes later | Pings in 38 s, each with a pong | 69,000 | 55,000 |
| About 16 peers send a returning validator their certificates | Senders among 39, in its test | 39 | About 16 |

**Snapshots** followed only the number of transactions, so an idle ledger replayed up to 600 blocks. Among 150 validators a nearly empty block takes 2.1 ms, and 600 take 16 times as long as the node's handshakes.
A snapshot of 1,000 accounts took 1.4 ms, and each further megabyte takes about 1 ms. So one is now written every 30 or 120 blocks, if that costs about a fifteenth of the replay that it spares.
Among 150 that holds for states up to 2.4 and 15 MB, and costs at most about 0.15 ms a second. Sets of up to 17 are unchanged. This is a new threshold, since the old ones know nothing of the set.
The runs above restarted 0 to 11 blocks after a snapshot, and the mean is 15, so they flatter it. But a ledger that is older than theirs gains more.

**`Spare`** needed a way to tell a full link from a full machine. Behind a full link a node waits for its next block, and on a full machine it has the block and is running it. So a node that spent three quarters of the time running sends none.
The storm had 3,800 of them. With frequent snapshots alone it had under 200, so this change gains only after a longer absence.

**The roll call** waited for links only while over 16 answers were missing. So every node began to call just before its last links came up. It now waits while first answers keep coming.
A validator behind a cut from a few peers starts its call up to one patience later, or a second if that is longer. Sets of up to 16 are unchanged.

**Pings** followed any urgent message that got no answer, and that included answers. A late ledger's statuses and echoes thus each caused two more messages. The later second ping gained little by itself: 66,000 and 73,000.

**Certificates** went from every peer to a returning validator, for its greeting and again for its reply. The storm's total did not clearly fall: 43,000, against 39,000 to 49,000. Skipped rounds send more, and their number varies.

## The check, in turn

Four networks ran side by side on a quiet 32-core AMD EPYC (family 25), twice for each build. Each had seven cores, and calm work filled three quarters of its limit.

| Build | Runs | Blocks a second | Longest gap, s |
| --- | --- | --- | --- |
| `90ef31ae` | 7, and one that never became calm | 0.67 to 0.76, median 0.73 | 5 to 12, median 9 |
| With the five changes | 4 | 0.65, 0.68, 0.75 and 0.82 | 4 to 7 |
| Those, and pacing as below with a rest of 4 times | 2 | 0.73 and 0.78 | 4 and 4 |
| Those, and a rest of 16 times | 2 | 0.58 and 0.81 | 7 and 3 |

So gaps seem shorter, and **no gain in pace is shown**. Four networks were too many: six of these 15 runs were under 0.9 before anything restarted, three of them in the second row.

## Tried and dropped

**Pacing the whole return,** for the third time, and now with the replay. Peers also rested six times as long after a refusal, or their dials would have undone it. These runs had none of the changes above.

| A returning node, before each dial and each replayed block | Blocks a second | Longest gap, s | Rounds skipped | Seeks |
| --- | --- | --- | --- | --- |
| Does not wait | 0.83 and 0.63 | 7 and 13 | 1 and 2 | 4,300 in the second |
| Yields the processor, and rests 16 times as long as that took | 0.68 | 4 | 6 | 12,700 |
| Rests 150 ms | 0.72 | 3 | 8 | 14,600 |

Gaps shrink, but more rounds are skipped. The likely cause is that a node is level for many seconds with only some of its links, which looks like a cut.

**Not asking again,** once a node has caught up, those whom it had already asked at that height. It still sent about 8,200 such questions, of a possible 8,900. Most links are made before the last block is fetched.

## Not built

- **A longer rest after a refused dial.** A refused dial takes about 55 µs, and there are at most 13,000, so 0.7 core-seconds. Over half are first tries, which no rest removes. And a firewall that rejects would take longer to heal.
- **No seeks for an absent leader.** Seeks ranged from 2,900 to 13,800. In the runs with most, they began with the kill, when no block had yet called anyone absent.
- **Two statuses for a link, and not four.** That would save 16,000 messages, but it changes what the restart rules count as an answer.
- **A returning node's trials of its uplink** are 14,000 to 18,000 messages.
- **A process collects garbage six times before `main`,** since it starts with `GOGC=15`. That is about 7 ms each time one starts.

## 1,950 nodes, in turn

`scripts/one-machine.sh restarts` ran three times for each build, on a 32-core AMD EPYC. The later build also has [cheaper blocks](cost-of-a-block.md) and the other changes up to `c2dbb436`. Every audit passed.

| Build | Blocks a second | Longest gap, s | p50, s | p99, s | Unsaved, of 30,810 | Host's wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| `9dc5812d` | 0.17; 0.33; 0.34 | 34; 21; 17 | 13.2; 5.5; 6.4 | Never saved; 39; 37 | 315; 0; 0 | 370; 4; 1 |
| `c2dbb436` | 0.40; 0.41; 0.41 | 14; 12; 15 | 3.6; 3.7; 3.4 | 35; 34; 39 | 0 | 24; 2; 1 |

The first pair is unfair to the older build. The newer is ahead in the other two as well, but [an earlier run](tracing-a-restart-storm.md#the-two-releases-in-turn) of the older code made 0.46. The goal of 0.85 is far off.
