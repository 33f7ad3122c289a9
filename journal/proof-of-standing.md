# The proof of a ledger's standing

## The problem

Eleven known bugs of 0.3.0 had one cause. A client guessed whether a block was the newest from its own clock and from which nodes stayed silent.
A review reproduced two of them with honest nodes and a correct clock: `events` gave 0 of 20 deposits and no error. A lagging node and a halted ledger give a client
the same evidence, so each new timeout only chose which of the two it got wrong.

Now the client draws a nonce, and `light.Decide` judges the answer with no clock. [Consensus](../docs/consensus.md#proving-a-ledgers-standing) has the design.

## How a block commits to a nonce

Clients of 0.3.0 must go on reading headers, results and bodies. Only the last option was built; the others were ruled out by reading those clients.

| Where the hash goes | Verdict |
| --- | --- |
| A field of the header | Older clients would compute another block hash |
| An event in the block's own result | The simplest proof, but every reader of events would be shown one for each block |
| The unused id of that result | Readers take a non-zero id for a transaction's |
| A key of the state | Chosen. Nobody sees it who does not ask |

Replay needs the hashes in the body too. A new field there would stop older Go clients, which decode bodies for memos. So the list has the form of a packet from a ledger
that cannot exist. That costs some 330 bytes of zeros, in blocks that have callers. The ledger rebuilds the mark, so a leader can store nothing in those fields.

The block lists each entry node's hash, and not only their fold. That is at most 4.8 KB among 150, half of the attendance. In return the leader sends nothing back, and an entry node that only fetched the block can still answer.

**A trail, not a proof of state.** Package `light` lies below the state, and TypeScript would have needed the same code again. But the client need not know *where* its nonce is.
Any chain of SHA-256 from the nonce to the header shows that the header is the younger. So a step is just the bytes before and after, and the check is three lines.
Folds then compose, which made followers nearly free: a follower is one more caller of a validator.

## What a quorum signs

The `Answer` of 0.3.0 has a position and says nothing of a lock. At height *h* it shows that its signer had committed nothing above *h*. So with block *h*+1 it proves Running, and **one** upgraded validator is enough.
Stopped needs "no lock", which is a second digest. Both go in one type, whose one question is whether the signer precedes a height.

Running is strict: the block became final after the nonce. A first idea was to call a ledger running if a third of the answers trailed the block. Lagging validators of a halted ledger would have passed for that.

**On a network that is wholly on 0.3.0, nothing can be proven.** Its API signs nothing of the caller's except a paid transaction, and its validators ignore a `Call` from a stranger.
`Decide` stays Unknown there, and `GetStanding` fails as `unimplemented`. A client may then go by the height of a proven query, which those nodes refuse unless they are current.
It must mark that as unproven, and never base a refusal on it.

## The node's own promise

In 0.3.0 every node sent eight echoes a second from 2 s after a block was due, whether or not anybody read from it. Now a reader that finds the evidence run out has the node ask, and waits.

| Option | Verdict |
| --- | --- |
| Replace echoes by the signed roll call, as first planned | Not built. A stalled ledger is readable while a third is up, and under a lock that keeps the set, where no quorum can prove anything. It would also cost 149 signatures where 50 unsigned echoes do, and peers of 0.3.0 need echoes returned anyway |
| Keep `Echo`, and send it only for a reader | Chosen |
| Renew early, so that a constant reader never waits | Not built. The lead would have to grow with the round trip, so a congested network would be asked more often |

An unread halted ledger now sends no echo. With a constant reader, a node of a stalled ledger of 40 sends 14 at once every 5 s, where the limit was 8 each second.
The burst is larger, and among 150 equal validators the mean is about 10 a second, by arithmetic. The 5 s no longer grow with the set; among 150 they were 11 s.

Forwarding, and a leader's taking of offers, used to need that evidence. They now need only that the node is in touch. Otherwise a leader that nobody reads would make an empty block after each stall.

**This ends [the node on a very far link that never served](bugs/clock-step-on-far-link-never-serves.md).** That entry argued that no rule could serve such a node without letting another give stale answers.
It assumed that a read is answered at once. A read that waits for an echo sent after it came is fresh however long the echo takes. With a delay of 8 s, and stamps that were once 10 s ahead, every read is served once the node has timed an echo.

## What failed

- **Delegating to a new validator for each batch.** In a stall, the callers of one node had all 20 validators calling the roll, since each held the request for 30 s. A node now keeps to one validator, which holds a request for twice the time that it should take. At most five then call.
- **Having a follower's echo wait until the validator would be current for 3 s more.** Touch never reaches 3 s ahead, so the follower waited 0.7 s for nothing. Only the evidence must last that long.
- **Asking no peer on a retired ledger.** It is read without their word, but a payment is not refused without it. So nodes said `catching_up` where they had said `halted`.
- **The first trail up the state was wrong.** A view without rules reads them, so the proof had two entries.

## Checks

- The simulator asks a random node every 430 ms during a storm. It holds each proof to the blocks that the adversaries *could* have certified when the nonce was drawn.
  Seeds 91000 to 91149 had 3,548 faults, 3,740 proofs of Running, 2,208 of Stopped, 262 calls without a proof, and no violation.
  Seeds 92000 to 92599, half of them with no constant reader, had 22,579 proofs and none was wrong. Seed 92438 broke another check, which takes any problem that a node reports for a fault: most clocks had been set back, and the node truly said so.
  Two planted bugs fall to seeds 1 and 3.
- A devnet of four was upgraded from 0.3.0 one validator at a time, under 200 tx/s, with a follower of each release. It was halted once with two upgraded and once with all.
  Every plain read that was sent to a running node was answered. The client of 0.3.0 read memos from blocks with nonces, and the audit passed.

| Phase of that run, with blocks of 1 s on a busy machine | Proof | Longest wait |
| --- | --- | --- |
| One or two upgraded | Roll call | 1.8 s |
| Halted, two upgraded | `unimplemented` | |
| All upgraded | Block | 0.8 s |
| Halted, all upgraded | Roll call | 0.02 s; 0.5 s at the follower |
| Offered 150,000 tx/s on four cores | Block | 2.1 s |

Nothing was measured among 150 real nodes.

## What went and what came

| | Went | Came |
| --- | --- | --- |
| Messages | None | `Nonce`, `WantWhereabouts`, `Whereabouts`, `WantStanding`, `Standing` |
| Timers that run without a caller | The 2 s before echoes, their pace of a second, and the allowance for large sets | None |
| Durations that apply while a caller waits | | Five that pace asking for a proof, and five that bound a reader's wait |
| Lines in the engine | About 90 | About 850 |

The node grows so that both clients can lose their guesses. None of the new durations decides what is proven.

## Cursors that name no ledger

[The earlier entry](bugs/provider-cursor-skips-deposits.md) showed that no node can both serve a consumer's cursor without an id and refuse a provider's.
It kept the old cursors working, at the price of skipped deposits. `StreamEvents` now refuses both. A caller adds one field once, and the refusal names it.
The start needs no id, since it skips nothing. Two of the project's own callers sent such cursors: the explorer and the witness.

## During an upgrade from 0.3.0

During an upgrade from 0.3.0, the call may fail with `unimplemented`. A node of 0.3.0 always answers so. One upgraded validator is enough to prove Running, for itself and for
the upgraded followers that link to it. Stopped needs a quorum that has upgraded.

## The node's side in release 0.4.0

| When | The node | Why no later block can have been final |
| --- | --- | --- |
| Blocks are coming, from version 5 of the rules | Sends the hash to the coming leaders. A block lists one hash for each validator that has sent one, and writes their fold into the state | The block was built after the nonce was drawn |
| The ledger is halted or retired, a block is 4 s overdue, or the rules are older | Calls the roll: each validator signs its **whereabouts** over the hash. That is its position, and whether it has no lock there | A validator locks before it commits. So a quorum without a lock at a height shares an honest member with any certificate of that height |
| It has no seat, or its own way has taken 2 s longer than a block should | Becomes a caller of one validator, and checks the proof once it holds the block. It tries the next validator after the same time | As above |

A validator under R4, or one that has seen another process with its key, may not know all that its key has committed. It signs no whereabouts.
So no proof can be had while a third of the power is down, is under R4, or is locked on a block that is not final.

| Bound | Limit |
| --- | --- |
| Hashes in a block | One for each validator, 32 bytes each. They take no room from transactions, and a block without callers holds none |
| Callers at a node | 2,048 through the API, and four for each peer besides |
| Roll calls by one node | One at a time. The next follows after 200 ms plus 5 ms a seat, or after 2 s if the last proved nothing |
