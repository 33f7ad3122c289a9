# Quick blocks: the rules, before the code

**[Turns](turns.md) and [early votes](early-votes.md) have since been built.** This entry settles a design, and [the Spin model](../internal/consensus/model/README.md#quick-blocks) checks its safety. Rules C, R and S are [today's](../docs/consensus.md).

## The problem

Across three continents the p99 from sending to a verified receipt is 1.3 s, and the one-second block is most of that. A shorter interval stops helping at five or six heights a second, since each height waits for the last.
These figures are for 150 validators at 2,000 tx/s. They come from a model of latency that leaves out TCP, loss and liars, and is not in this repository. Distance alone costs a p99 of 280 ms.

| Design | p50, ms | p99, ms | Cores a node |
| --- | --- | --- | --- |
| Today, a block each 1,000 ms | 715 | 1,258 | 0.06 |
| Today, each 250 ms | 344 | 555 | 0.09 |
| That, with one round when all agree | 333 | 548 | 0.10 |
| That, with votes sent straight to entry nodes instead | 343 | 552 | 0.13 |
| Today, each 100 ms | 321 | 540 | 0.11 |
| That, with a leader who keeps its second | 298 | 550 | 0.12 |
| That, with proposing on the parent's prepare certificate instead | 309 | 550 | 0.13 |
| The last, with commits that ride on the next block | 388 | 681 | 0.12 |
| Each 100 ms, proposing on the parent's proposal | 272 | 439 | 0.14 |
| **Quick blocks, each 70 ms** | **259** | **384** | **0.14** |

Only building on an undecided parent gains much. So a leader keeps its second, and makes a block whenever transactions wait. Validators prepare those blocks early, and still commit one height at a time.

## The rules

Say that block 9 is final, so a validator's position is height 10. It prepares block 10, then 11 on top of that, then 12. If that block 10 becomes final, its prepare for 11 is simply its vote in round 0 there.
If another block 10 wins, both early votes are void, and it may prepare another 11.

A consumer opts in with the term `block_gap`. A proposal or prepare is **bound** if its digest includes the parent's hash, and otherwise **plain**, as today. Bold text marks what the model or the code made me change in the first draft.

| Rule | |
| --- | --- |
| Q1 | A turn is any number of quick blocks and then one full block, which is today's block. A quick block is the turn's first leader's. It holds transactions **and the mark of nonces**, and changes no set, setting, term, rule or rota. Today's limits on a block apply to a turn, which has at most 2 × `block_interval` ÷ `block_gap` quick blocks. **Block 1 is full.** |
| Q2 | Proposals and prepares are bound, in every round, **exactly if the parent's state has the term on, and never at height 1.** They are two new kinds. A vote or certificate on a parent that does not become final is no lock and no evidence, and uses up no round. **A bound certificate proves nothing about the height before.** |
| Q3 | A validator may sign a **bound** proposal or prepare in round 0 of the three heights above its position, once for each parent. It must have prepared that parent in round 0, and the block must pass C2. The parent's state gives the set, the leader and the lease. |
| Q4 | It commits, locks, skips and runs timers only at its position. On entering a height it adopts the early votes and certificates that name the final parent, and drops other branches. |
| Q5 | The block and the vote are flushed before an early vote leaves. A parent's commit certificate is flushed no later than the commit for its child. |
| Q6 | Within a gap of a quick block, the leader sends another or an empty part. Silence for a further patience and round trip brings a skip, as does an overdue full block. The validator then prepares no more new quick blocks of that turn. A new block of a later round must be full. **That is checked in C2, and is no part of a block's validity,** since a locked quick block can become final in any round. |
| Q8 | A node signs a bound proposal or prepare in round 0 of h only if R2 clears every height from h−3 **to h, on the sets of that branch.** Until then it skips that round at once, but may commit there if R2 allows. **When R4 ends, its own answer becomes its position.** |

Q7 is about messages only. A quick block's proposal rides in its shards, its votes go to the seven collectors, and it gets no late commits. Entry nodes forward at most every 10 ms, and also to the next leader in a turn's last 30 ms.

Q8 was first called R8, a name that [restored locks](restored-locks.md) have since taken. A vote at h used to prove h−1 final, and now proves only h−4 final. So a restarted validator prepares nothing in round 0 for five blocks, not two.
A node that lacks the sets from h−4 on, as after a snapshot, waits until it has them.

R1 to R3, R5 and R8 do not change, since an early vote moves no position and takes no lock. For R7, an adopted early prepare is a vote in round 0.

## What the model changed

A first checker, in Go, had found no fault in 17.6 million states and a million random runs. It had no R4 to R8, no signer, no set that wipes its disks, and no switching. Each row below lies in one of those.
I suspected each from reading, planted it, and Spin gave the counterexample. Numbers in the examples are for illustration.

| Switch | The first draft | What goes wrong |
| --- | --- | --- |
| `LOW_Q8` | Q8 asked for R2 only up to the position | A wiped node replays to height 9, whose set has since left and wiped its disks, and so clears it. It then prepares early at 10, the new set's first height, which ended long ago. R2 at 10 would have asked the heirs. **An honest validator is convicted** |
| `STALE_SELF` | R4 needed no change | Once R4 ends, a node counts itself, with the answer of its empty disk. Today that is harmless, since it judges only later heights. Q8 looks back. With one more wiped peer and one that lags, it clears a height that its former self had reached. **Convicted** |
| `BOUND_PROOF` | The signer only had to keep its early votes | The signer takes a lock as proof that the height before is over. A bound one can exist sooner, so one hostile node pushes its signer past an open height. **Silenced** |
| `EARLY_PLAIN` | Did not say which state's term allows an early vote | Two rival blocks both switch the term off. Plain prepares on each are evidence. **Convicted** |
| `LATE_Q8` | Did not say from when Q8 applies | An early vote can rest on the undecided block that switches the term on. **Convicted** |

`EARLY_IDLE` confirms the draft's one change to R7: if an adopted prepare does not count, the ledger forks.

The first checker's eight planted bugs are all caught. `EARLY_COMMIT`, `EARLY_ROUND_1` and `UNBOUND_LOCK` fork. That last one stalled in the first checker, but here a lock comes with a commit.
`UNBOUND_EVIDENCE`, `FORGET_EARLY`, `NO_Q8`, `SHORT_Q8` and `TOO_DEEP` convict an honest validator. No fault showed in today's rules.

## Evidence

Two bound votes convict only if they are of one kind and position, and both verify under the final parent. Evidence needs no new field. An anchor of h−1 is that parent, and an anchor of h names it.
Evidence at height 1 may have no anchor, which is why that height is plain. A bound and a plain vote never conflict, and commits are as today.

Keep the parent out of `chain.Statement`, whose bytes are in every stored certificate. It is an argument of the digest, and travels beside the vote on the wire.

## The signer

Today the signer already signs a plain vote one height ahead, without proof. That stays, for ledgers without the term. An honest node asks for it only once the parent is final, so Q8 does not apply to it.

| Part | Change |
| --- | --- |
| `Vote` | Gains `Parent`, a hash that is set exactly for the bound kinds. A request is still for one position |
| `Memory` | Gains `Parent`, the final block below `Position`. It is set when that block's certificate opens the height, and is otherwise zero. `Opening` will not do, since a skip replaces it. This is format 2 of the record, and format 1 reads as zero |
| `Memory.Early` | Keeps its form. `EarlyVote.Parent` comes into use |
| S1 | One statement for each kind, position and parent. A plain and a bound vote do not exclude each other, since the signer cannot see the term. So `Memory.Statements` needs room for six, not four |
| S2, above the position | A bound vote in round 0, up to three heights above the signer's own position, needs no proof. If the request has `Proof.Parent`, the signer follows that first, in the same flush |
| S2, at the position | A bound vote must name `Memory.Parent`. Only a commit certificate, or a plain prepare certificate as today, ends a height |
| S3 | A bound certificate is verified under `Memory.Parent` and no other hash. So one on a dead parent is never a lock, nor grounds for a commit |
| S4 | `Proof.Locked` is refused with a bound certificate. A header on a dead branch may name a set that never signs |
| `Enter` | Adopts the early votes that are plain or name the parent, and drops the rest of that height. It keeps all those above, since it cannot tell their branch |
| `SignedAt`, `HasVoted` | Take the parent. A node can be a height past its signer, and R7 must count an early vote on the final parent |
| The bound | A full `Early` refuses, and never evicts. An honest node needs at most 12 of the 64 entries: 3, 2 and 1 parents at the three heights, with two kinds each |
| S5, S6, `Position`, `Whereabouts`, `Lock` | None. Early votes do not stop a closing, and are in no answer |

So the signer checks two certificates for a bound block, which is the row that [its entry](signer.md#how-much-to-verify) turned down. By that entry's figures, 14 blocks a second cost it 0.02 cores and 28 flushes.
That is all the room between the modelled 0.14 cores and the target of 0.16, so measure it early. The node should send the parent with its next early vote, so that the commit waits for one check only.

## What turns must change

This list comes from reading the code. Turns work without early votes, so they can be built first, with plain votes and no change to the signer. A block's **turn** is one more than the number of full blocks below it.

| Where, under `internal/` | Change |
| --- | --- |
| `ledger/execution.go`, `begin` | A body without attendance is quick. Check its leader, the count and the lease, and allow no packet, evidence or move of the rules. A full block's attendance is of the previous full block, with **that block's** signers, time and provider height. The parent's may differ |
| The same, `finish` | A quick block skips `EveryBlock`, `Role.End` and `turnRota`, and copies `Outcome`, `Absent` and `Rota`. It still forgets expired ids, and marks milestones |
| The same, `apply` | `BlockUse` runs through a turn, so it must be in the state |
| `ledger/head.go`, `machine.go` | The head gains the turn, the gap and the previous full block. All are stored, since a snapshot may be of any block |
| `ledger/rota.go`, `Head.Schedule` | Give `consensus/schedule` the turn for the height. A later round's leader ends a turn, so a leader who made only quick blocks has missed it |
| `app.Moment`, `ledger/role.go` | The application's `Height` is the turn. The role's `Block` shares that `Moment` today, and needs both numbers |
| `crosschain/attendance` | Windows, pauses, onsets and `hearingBlocks` subtract heights, and must get turns. Whoever reads a report of downtime must then take its numbers as turns |
| `crosschain/consumer` | `maturity.go` counts turns, or its guard of 600 blocks passes in 43 s. `recentBlocks` in `evidence.go` is compared with a vote's true height, so scale it. `fees.go` goes by the attendance's time, which must be the previous full block's |
| `crosschain/provider`, `consumer/packet.go` | The term needs an update and a cell of its own, like `StateTerms`, since the bytes of `Terms` are stored and proven. It applies from the child of the full block that brings it. The provider accepts it only under rules that can judge bound votes, and keeps full blocks itself |
| `engine/pace`, `rounds`, `lead`, `propose` | The grid, the patience and the bench go by full blocks. Q6 is new |
| `engine/height/forecast.go`, `forward` | The next height's leader is no longer the next turn's. A block that lacks a transaction no longer means that it was passed over |
| `engine/flow`, `intake`, `mempool` | The window, `offerHeights`, the backlog and "stranded" count turns |
| `engine/attendance`, `verify`, `voting/tallies.go` | The waits fall on every fourth and eighth turn. The previous full block's tally must outlive `watchedHeights`, which is 8, or its late commits are lost |
| `engine/prove/block.go` | A nonce expires after `schedule.Horizon` turns. If quick blocks took no nonces, a proof of standing would still wait a second |
| `engine/standing`, `receive.go`, `catchup`, `upkeep` | `toleratedLag` of 3 blocks would be 210 ms. That, `earlyHeights`, `absent.go`, the snapshots' gap and schedule, `KeepBlocks` and the fetch windows count turns, or grow |
| `storage/blockstore` | A quick block's certificate is in no child, so `leanest` and the sharing of signatures with a body do nothing for it. Segments of 512 blocks last 36 s |
| `p2p/compact` | A history of 64 blocks lasts 4.5 s |
| `node/server/attendance.go`, `node/metrics.go`, `host/supervisor`, `lab/audit`, `lab/sim` | All read attendance as that of the height before |
| Outside `internal/` | `neglectedBlocks` in `client/route.go`. The TypeScript client and the explorer were not read |

Early votes then need these too:

- `storage/state` can already stack drafts. `ledger.Machine` cannot: it runs on its one head, and `outcomeOf` must also look in the undecided ancestors, or a transaction runs twice.
- `dispatchToRound` and `NoteHeight` take any message of height h as a sign that its sender holds block h−1. A bound one in round 0 shows only h−4.
- `consensus.Tally` and the late votes must keep parents apart, or a node reports honest peers.
- `Recovery.MaySign` remembers a yes, and that ends R4. Q8 must ask `clearsHeight`, which remembers nothing. `Recovers` must set the node's own answer, as `Settles` does.
- Four blocks, not one, can become final in a halt. [The promise](../docs/promises.md) must say so.

## What was searched

`make model` has the smaller cases. These ran once, and all were safe. Each is the arguments of `check.sh safe`.

| Case | What it adds | States |
| --- | --- | --- |
| `2 2 3 1 0 INTACT EQUAL NONE 1 1 ON` | A Byzantine validator, with parent and child both in doubt for two rounds | 18,298,967 |
| `3 1 3 1 0 INTACT EQUAL NONE 3 1 ON` | A dead grandparent | 21,552,930 |
| `3 2 4 0 1 LOST EQUAL NONE 1 0 ON` | Q8 beside R1 | 16,517,906 |
| `3 1 4 0 1 LOST EQUAL NONE 1 2 STOPS` | A lost disk while the term is switched off | 539,132 |
| `4 1 5 0 1 RETIRED HANDOVER NONE 1 0 ON`, and with 5 heights | Q8 looks back across a handover | 347,292 and 1,176,118 |
| `5 1 4 0 1 MENDED EQUAL NONE 3 0 ON` | R4 ends with a block, at the full depth | 3,950,361 |
| `3 2 3 0 1 MENDED EQUAL NONE 1 0 ON` | R4 ends at a height that R1 cleared | 1,181,599 |
| `1 4 2 0 2 HALTED EQUAL NONE 1 0 ON` | R7 in later rounds | 6,849,344 |
| `3 1 4 0 1 HALTED EQUAL NONE 1 0 ON` | R7, then Q8, among four | 348,463 |
| `3 2 2 0 2 HALTED EQUAL NONE 1 0 ON` | R7 twice, with R1 and Q8 | 24,605,887 |
| `2 2 2 0 2 HALTED EQUAL NONE 1 1 ON` | R7 ignores votes on a dead parent | 14,467,842 |
| `signer 2 2 2 4 0 0 2 0 NONE 1 0 ON` | Two restored records, with R8 | 11,467,721 |
| `signer 2 2 2 3 1 1 0 0 NONE 1 1 STOPS` | A hostile node while the term is switched off | 51,171,652 |

Q8 needs five heights before it allows anything. To fit those, the model takes prepare certificates as given at heights with only one block, which allows more than early votes do.
My first case for the end of R4 let two validators lose their disks, and did not finish in a minute. The second was wrongly safe: the search sorted the wiped peer among the others as their equal. Only the planted bug showed that.

The design shares today's two models, and copies none of their rules. Each of their safe cases has exactly as many states as before. The 32 new cases take about two minutes of processor time.

## What is only reasoned

- **Turns.** The model lets any leader show any block, so Q1, Q6 and Q7 only take choices away. It does not check the counting of turns, attendance or the lease.
- **Sets that differ between branches.** Only the first checker had those. Votes count on the final branch alone, and the model has a handover there.
- **A hostile node that asks for the wrong kind of vote on a parent.** Honest validators sign only the right kind, so under a third can make no certificate of the other. Commits and locks are shared by both kinds.
- **R7 and R8 in one run,** and a standby's R7. Each of the two models has one of those rules.
- **Progress.** After a power cut everywhere, Q8 sends about three more heights to round 1. In a halt, an adopted prepare keeps its signer from being idle until round 0 is skipped. The simulator must try both.
