# The provider records a ledger's end

## The problem

Release 0.3.0 had validators sign a *closing* of a retired ledger: that they had committed no block after one, and never would.
A quorum of closings proves which block was the last. But the closings lived only on validators' disks. That had three consequences.

- They had to be copied. Nodes gossiped them, and a validator that was leaving tracked who held its own.
- They had no date. A true closing looked like one that was signed for free after the stake had been paid.
- They went with the nodes. Once a new ledger took the ports, nothing served them.

Over twenty entries of this journal touch on closings, and several mend an earlier mend. Four bugs were still open:
[unknown for ever](bugs/known-11-unknown-for-ever.md), [a leaver called safe too early](bugs/leaver-never-safe-after-stayers-failover.md),
[a slot taken before the closing](bugs/slot-taken-before-closing.md) and [a ledger that can never be closed](bugs/move-after-failover-never-closes.md).

## The design

From version 5 of the rules the provider keeps one record for each retired ledger: the height, hash and state root of its last block.
It makes the record once, from a quorum's closings, from a vote, or from the approval of a successor. Everything else reads it:
both clients, leavers, the supervisor's hold on an old key, the line of free slots, `export`, `approve`, and the ledger's own nodes.
The record also becomes the ledger's [tip](the-end-of-a-ledger.md), so every block up to it stays verifiable with no new code in any reader.

## How a closing reaches the provider

| Option | Verdict |
| --- | --- |
| Nodes gather a quorum, and a relay brings it | It keeps the gossip |
| A transaction from the operator's account | That key need not be on the host, and the account may be empty |
| A new kind of delivery | Stored blocks fix the encoding of a delivery, so a closing would have to pose as a packet. The pool, the trimming, the audit, the simulator and the witness all tell deliveries apart |
| **A transaction whose fee is waived** | Chosen. The waiver existed, for holders whose funds are all staked. Transactions reach the leader from any node, and get a receipt |

The waiver holds only for a closing that the provider will take. Its sender is a key made from the closing's own signature, so a pool holds one free copy at a time.
An honest validator may close twice, if it fetches later blocks that others certified without it. A faulty one could invent ever higher headers, so a key gets 16 closings for each ledger.
A certificate would rule those out, but one of 256 signatures does not fit in a transaction. The quorum of closings vouches for the header anyway.

Closings stay in the state after the end, at about 110 bytes each. That is about the size of the ledger's genesis, which also stays, and it spares a sweep.

## A set that has been paid

The plan was to count closings only while their set is liable. That fails the commonest case. A ledger that has halted for long holds the horizon,
and the horizon jumps past its last set in the very block of the retirement. Most ledgers that retired under 0.3.0 are in the same position.

| Option | Verdict |
| --- | --- |
| Leave these to a vote | It makes operators give up blocks by hand where 0.3.0 could prove that none was lost |
| Hold the horizon until the end is recorded | A third of the validators could then freeze all withdrawals. A time limit would be a new period in every forecast of a payout |
| Close before the retirement, once the last lease has ended | It does not help a ledger that is already retired, or one whose nodes are down until then |
| Store the tip's next set at the retirement | It fails if the last block has another set, and for ledgers that are already retired |
| **Count members by the stake and the key that they have now** | Chosen. This was the rule of 0.3.0's clients |

The provider then needs a quorum of the old set, and within every quorum of the old set the closers must hold over a third of the present stake.
So one of them is honest. A key with no stake behind it still counts for nothing.

The provider has dropped the old set by then, so the closing carries it, and the header's `NextSigners` proves it. A set of 150 takes 13 KB, and a transaction 16 KiB at most.
So it goes as its difference from a liable set. `TestTheLargestSetClosesALedgerWithinATransactionsWork` does that with 256 validators whose powers have all changed.

## Votes and takeovers

A vote is an operation of its own, since stored blocks fix the encoding of a motion too. At first it could name a block below the tip, as a forced takeover can.
That was wrong. The provider may have paid out that block's transfers, and would then refuse every successor from the recorded end, for ever.

A quorum that approves a successor with `--force --state` has decided the end as well, so the launch makes the record if there is none.
The same code gives a record to ledgers that were taken over before the upgrade. Such a record has no state root, and a hash only if the height is the tip's.

A record never changes, because clients give final answers from it. So validators can no longer roll a closed ledger back to an earlier export, which 0.3.0 allowed with `--force`.

## The last state

A validator that was down before the end needs the state, and not only the record. Since the record has the state's root, any copy can now be checked.
Each supervisor gives its copy a second name, by that root, and the provider's nodes serve it as they serve first states. No call was added to the API.

## What went wrong on the way

- A tester (a model) let a vote give up a block, and then started the only node that had it. The other nodes fetched the block, and `harbor balance` showed the undone payment.
  A node now takes no block past the end, and one that is already past it answers no query. See `TestABlockThatAVoteGaveUpStaysUndoneWhenItsHoldersReturn`.
- While the provider was still on version 4, `approve` blamed the validators and advised a vote that did not exist yet. It now names the real cause at once.
- A test expected four closings of four to end a ledger whose set was paid. They rightly did not: one validator had since gained 77% of the stake, so the other three were a quorum of the old set that could lie cheaply.

## What went and what came

| | Went | Came |
| --- | --- | --- |
| Peer messages | `WantClosings` and `Closings`. They still decode, for peers of 0.3.0, and are ignored | None |
| Timers | The node's question each second, the 10 s before a slot is reused, the further 10 s for a quorum, and the poll of `approve` for closings | The supervisor's retry, which uses the period of its copy of the state, and the commands' poll for the record |
| On disk | The closings and the holders that a node wrote. The file is still read, and still says whether the node is behind | A hard link to the last state |
| Status | `closing_unheard` | None |
| Operations and queries | | `close`, `vote-end` and `ending` |
| Lines in the engine's `closing` | 295 | 60 |
| Lines in engine, node, supervisor and commands | 678 | 643, of which 155 are the new command `consumer end` |
| Lines in the provider, and in the audit | | About 680, and 270 |

So the code grew. What shrank is the number of places that decide: there is now one, where there were the engine, the supervisor, the commands and two clients.

## Checks

The cross-chain model closes and votes at random, with old keys, new keys and heights below the tip, and predicts every record. It catches four planted bugs.
The audit works each record out again from the provider's blocks, and compares it with the ledger's own.

A network of four real validators was upgraded from 0.3.0, with five consumers. Programs of both releases were asked about a saved and an unsaved payment on each, and none gave a wrong answer.

| The ledger | With two of four upgraded, the new client calls the unsaved payment | Its end |
| --- | --- | --- |
| Taken over under 0.3.0 | `expired` | By the takeover, as the rules moved |
| Closed under 0.3.0. Its set was paid, and two validators lost its data | `unknown` | By the closings that one node had gathered, once its supervisor was upgraded |
| Retired under 0.3.0 with two nodes down, which then lost its data | `unknown` | By a vote |
| Retired with two of four upgraded | `unknown` | By closings, once three supervisors were upgraded |
| Retired with all nodes upgraded, under old supervisors | | The same |

## A lock at the retirement

A test that awaited two closings failed once. We forced the suspected state: one of four validators down, and a second killed between its prepare and its commit.
The other two were locked on a block that was not final, rule S5 kept them from closing, and the test failed with the same message. A vote and a takeover worked from there.

The return of both validators after the retirement does not help. Nobody votes on a retired ledger, so the locked block never becomes final, and only a vote can end the ledger.
Letting validators finish a locked block after the retirement might mend that. That [has since been built](bugs/retired-under-a-lock.md).

## What cannot be mended

**With a third of the last validators gone, no proof exists.** Take four equal validators. A has failed over to a new host, B has a new disk, C is intact and D is faulty.
In one history A, B and D committed a further block, which C never saw and D hides. In the other they did not. Every disk that is left, and all that D says, is the same in both.
So a rule that ends the ledger in the second history loses a saved block in the first. This is why B must not close, and why only a vote can decide. The vote says in the record that it was one.

**A leaver may still hold the only copy of the last state.** If those who leave are a quorum by themselves, their closings end the ledger while every validator that stays is down.
To wait for one who stays is the bug that this replaced, since that one may never run the ledger again. The manual tells leavers to keep their data until the ledger has a successor. This [has since been mended](bugs/leavers-take-last-state.md).

**If every copy of the recorded state is lost, the ledger can have no successor.** A quorum held it when it closed, and `consumer end` votes only for a state that it has at hand.

**Programs of 0.3.0 do not read the record.** They call a payment that a vote gave up `succeeded`, until a successor launches.

## What a retired ledger asks of an operator

A retiring ledger that makes no more blocks never changes over. It needs the old key until the provider has recorded its end.
Until then a second rotation is refused. Pass `--force` if the new key has leaked too; the ledger must then be closed without you.

You may leave `data/` behind if other validators are up and hold the blocks. Copy it for a ledger that is halted, or has ended and has no successor.
Copy it too for a retired ledger with blocks above its tip, which nothing proves once their signers have been paid.

| A ledger | Is safe once |
| --- | --- |
| Still runs | A set without you has signed a block |
| Made its last block with you in its set | The provider has recorded its end. That takes seconds from its retirement, which comes a `maturity_period` after that block |
| Is the provider | A set without you has signed a block, and every ledger that has launched has its node on your host |

A held node cannot close its ledger, so release it. If too few validators can close one, `consumer show` says so, and you wait for
their vote.

## The exact rules in release 0.4.0

A validator's node of a retired ledger signs no vote, and answers readers without a quorum. It answers no query while it lacks the ledger's last block.
Until that is recorded, it needs the tip, and any block that over a third of the power has claimed. It fetches no block past the recorded end,
and if it already holds one, it answers no query at all: its state then has transactions that were undone.

Neither closings nor a vote can name a block below the tip. A takeover gives only a height, so its record may lack the hash and the state root.

Closings count only from the set that would sign the next block, and only with stake behind them:

| That set | The provider needs |
| --- | --- |
| Is still liable | Closings from over two thirds of its power |
| Has been paid, as after a long halt | The same, but only from members that are still validators, each with its present key. Within any quorum of the old set, those who closed must also hold over a third of the present stake |

The height must be that of the newest block whose state the host can get. Without `--height`, the command tells you which that is.
It refuses if you have seen a later block, or a node claims one, unless you pass `--force`. The vote passes once over two thirds of the power has named the same
block. Until then a validator can vote again, or take its vote back with `--withdraw`. A vote lapses after 7 days, with its voter's seat,
or when the provider reads a later block.

The provider records ends from version 5. As it moves to that, each ledger that has a successor gets its record from the takeover.
For the others, upgraded supervisors send the closings that their nodes have signed or kept. Until the provider has moved, a retired ledger's
last transactions stay `unknown`, and an upgraded validator approves its successor only with `--force --state`.

A transaction is valid in the two minutes before its expiry. A later block normally proves that it has expired, but a
retired ledger makes none. Its [end](../docs/cross-chain.md#the-end-of-a-ledger) takes that block's place.

| The transaction | Both clients and `harbor` say |
| --- | --- |
| Is in a block up to the end | `succeeded` or `failed` |
| Is in a later block, which a vote or a takeover gave up | `undone` |
| Is in no block up to the end, and has expired | `expired` if a quorum closed the ledger. After a vote or a takeover it is `void`, since a block that no node shows may have held it |
| Is in none, and expired before the newest block | `expired` |
| Became valid only after the retirement, and has expired | `expired` |
| Any other, while no end is recorded | `unknown`, with the retirement and the last height searched |
