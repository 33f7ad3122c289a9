# Ask one peer, and on a thin link ask nobody

## The problem

A validator whose downlink had 1.5 times its need [was banned](bugs/thin-link-still-bans.md). A log of its requests showed nine copies of one part within 0.7 s. Each copy made the next block later.
Those quick requests existed for withholding leaders, and yet withholders cost more than in release 0.3.0.

## Withholders

A withholder's block is seldom worth rescuing, so the cure is to give up sooner. Every other request for a part goes to the leader. Once it has been asked twice, its round gets half of the usual wait.

| 30% of the power withholds; 24 simulated runs of 40 s, pooled | p99, ms |
| --- | --- |
| Release 0.3.0, which asks three peers at once | 2,789 |
| Three peers, 50 ms apart | 3,160 |
| One peer at a time | 3,225 |
| That, and half the wait after the leader's second request. Chosen | 2,614 |
| The same after its first | 2,453 |

The last row would leave an honest leader about 50 ms of slack when its helpers withhold. The waits between requests were made to double faster after these runs.

## Thin links

A node cannot see a message that is half here. Often it does not even know that the block is decided, since that news is in the same queue. So it goes by outcomes.

| It takes its link for thin when | It stops when |
| --- | --- |
| It has asked twice, has given up the round or is behind, and still lacks the block a period after it was due | A round whose parts were late is skipped, so its vote may have been needed |
| It has been late and absent for 4 s | A copy comes within half a second, or a height lasts 8 s |
| | The last block and the news of later ones are on time, while nothing more comes of this one |
| | No block has been late for 128 turns |

Meanwhile it gives each block 4 s to come by its parts. It then asks only by height, and never ahead for a block whose parts are on their way.
Before that, requests for a decided block share one wait, which doubles.

| Validators; payments a second; link over need | Most blocks missed in a row, before | After |
| --- | --- | --- |
| 4; 200; 1.5 | 60 | 5 |
| 4; 200; 1.2 | Never level in 70 s | 14 |
| 7; 800; 1.5 | 51 | 16 |
| 7; 800; 1.2 | Never level in 70 s | 22 |
| 4; 200; 1.3, after an outage of 15 s | 83 | 43 |
| 10; 400; 1.3 | Not run | 48 |

These are single runs on the engine's test network. Each node then stayed level. A downtime window of under a few hundred blocks can still catch that first episode.
On real processes, a validator that needs 2 Mbit/s of its 3 was down for 10 s, and signed 21 s after its restart.

## What failed

- Waiting only for blocks that are known to be decided, and starting only at two blocks behind. The node learned both too late.
- Ending the belief whenever a wait ran out. The copies already in the queue made it run out.
- Not counting a quick copy against the belief if the block was whole. A restarted validator then waited 3 s for each certificate, and a random exam stalled for 14 s when its vote was needed. Three of 96 exams failed through wrong beliefs, and each now has an exit.
- Going by the peers' heights for where parts resume after `Spare`. The clock is the better guide.
- Waiting on a ledger with quick blocks. The eight heights that a node holds cover half a second there, and a validator with a slow disk was banned. So **quick ledgers have no such protection**.

`Spare` was to be deleted, and stays. Without it, new parts take a whole need of the link from a node that can only drop them. A status could carry the same news, but would go to the same peers.
Five durations became one.
