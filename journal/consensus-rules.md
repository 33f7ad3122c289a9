# The consensus rules

The starting rules, C1 to C6 and R1 to R3, came from small abstract models. This is what changed on the
way to code, and why. [docs/consensus.md](../docs/consensus.md) has the rules as they stand.

## Ask what is due, not what happened

The rules could react to each event, or record events and work out the next action from all that is known.
They do the second. Shards, certificates and proposals arrive in any order, and a restart replays some of
them from disk; with reactions, each order is a path of its own. `Rules.Next` is about 30 lines, and its
caller asks again after every event.

## Changes

| Starting design | Now | Why |
| --- | --- | --- |
| A peer signs its position under a random challenge | The position is the first message on a link | Each process draws a new TLS key, so the handshake is already a fresh, authenticated challenge. Answers are never passed on |
| Shards are proven against the signed proposal | They are proven against a list of hashes that comes from the leader's own link | Proposals are never passed on either, so a signature over the list would convince nobody new. At 150 shards the list is 4.8 KB, where a Merkle path in each shard would be 38 KB |
| A skip carries the lock and the certificate that opened the round | It carries neither. A lock, when there is one, is sent beside it; the opening goes only to a peer whose status shows that it is behind | With 150 equal validators two certificates in each skip are 2 MB from every node, in just the rounds where the network is already in trouble |
| Commit votes also go to the next leader | A validator sends its commit to the next leader after the block is final, and may sign it only then | The next leader depends on the block, which a slow validator has not run when it commits. The late commit is safe because a round has one prepare certificate |
| Join a skip that over a third has sent | Validators out of reach count toward that third | With one of four dead and one restarting, the restarted one is under a third, and three rounds each ran their whole timeout: 7 s by arithmetic |
| Timeouts grow with the round | They also follow how long recent blocks took, and shrink for a leader that stayed silent through the last skip | A frozen process keeps its links. With 30% frozen, three such leaders in a row at full timeouts would pass 4 s |

A validator may still prepare and commit after it has skipped. Safety rests on locks alone, and a block
that is merely late then often finishes before the skips add up.

## The leader schedule

Weighted round-robin needs state, which must be under the state root and repaired when powers change. A
hash of the height needs none, but gives long runs of one leader and long droughts. The schedule instead
steps along the line of power by the golden ratio. In a test over 1,000 heights every validator is within
3 blocks of its share. A third of the power that leaves another third out of every attendance record still
leads under half of the blocks.

## Wrong guesses

- **"Once R2 holds, it holds for good."** The first code remembered the first height at which R2 held and
  signed freely from there. The argument is right if every past set stays under a third faulty. But a wiped
  node replays history, and the members of an old set may have left and wiped their own disks: they answer
  "height 1", clear the node, and it then votes at today's height, where it has voted before. An independent
  reading found this before any test did. R2 is now judged at every height, as the starting design said.
- **"The set of h−1 can vouch for h."** Not once it has handed over and wiped its disks. A wiped node that replayed
  history was cleared at the first height of the new set, where it had signed before. In 3 of 150 timings of the scripted
  trace it then took its own old vote for a twin's and stopped, and as that height's leader it could have proposed again.
  R2 now also needs a quorum of h's set that is not past h, and none of the 150 fails. The Spin model at first kept the wider rule,
  on the belief that its safety covered the narrower one's. It did only because no old set ever wiped there. With one that does, the
  wider rule double-signs within 91 states, and the narrower is safe in all 44,930. A node's own old set can still clear it at that set's heights, if a quorum of it has wiped.
- **"A short block interval needs no special care."** A leader that proposes at once has only the commits of
  the quickest quorum. With uneven stake that is about 30 of 150 validators, and the rest would be banned
  for downtime. Every eighth leader now waits 200 ms. This was found by reasoning, not by a failure.
- **"Four validators tolerate one liar and one lost disk."** They do not, and the Spin model gives the fork.
  A validator that lost data counts as faulty for a while, so that is two faults.

## Not done

A fork by a third or more across rounds leaves no evidence that Harbor accepts. Punishing it needs each
validator to justify its prepares against its earlier locks, which is a protocol of its own.

## The rules in full, in release 0.4.0

| Rule | |
| --- | --- |
| C1 | The round's leader proposes its lock's block, with that certificate, or else a new block. With [quick blocks](../docs/quick-blocks.md#how-they-stay-fast), it may leave the header of round 0 for each validator to work out. |
| C2 | A validator sends *prepare* for the first proposal of its current round, once it has run the block to the roots in its header, if it is locked on that block or has no lock. A block without a certificate must be the leader's own, at most `clock_allowance` ahead of the clock, and at most that plus the round's timeout behind. It may hold no transaction once the validator's clock is past the lease. |
| C3 | On a prepare certificate of its current round, it sends *commit*. |
| C4 | A commit certificate of any round makes the block final. |
| C5 | On a timeout it sends *skip* to [the leaders of this round and the next four](../docs/peer-protocol.md#how-a-round-is-skipped), and its lock to the next leader. It joins a skip that it has from at least a third, though in round 0 a leader that is present keeps half of its time. Only a skip certificate opens the next round. From round 9 on, no skip is sent until the round has lasted 50 ms for each round past 8, or one second, or with a proposal its whole timeout. While a round will not end, it asks its peers again for what it may have missed. |
| C6 | A node signs only at its **position** (height, round), which never moves back. Before a signature leaves, the message, the lock and the certificate that opened the position are in [the signer's](../docs/consensus.md#the-signer) record, and any block voted for is on the node's disk. A receipt leaves only after its block and certificate are flushed. |

A validator keeps the first 64 blocks that it has voted for until the height ends, since a peer may be locked on one that it lacks. From round 64 on, a prepare certificate counts only
once its block has been fetched. So past those, it keeps only its lock's block and its newest, and a long stall does not fill its disk.
Releases before 0.3.0 lock without the block, so all that one of them voted for stays until the height ends.
Once those that it keeps weigh 160 MiB, it makes only empty blocks, and prepares one with transactions only under a lock.

| Rule | |
| --- | --- |
| R1 | It may sign at (h, r ≥ 1) if a quorum of h's set answered with a position before (h, r−1). |
| R2 | It may sign anywhere in h if a quorum of the set of h−1 answered with a height below h−1, and a quorum of the set of h with none above h. |
| R3 | Otherwise it signs only a skip of its current round, without waiting. Skips are never evidence. While a node has neither answers from a quorum nor links to one, it skips only round 0 and the rounds that it leads. The exception is a node under R4 on a halted ledger, whose skips R7 needs. |
| R4 | A node whose signer's record is lost, or is a copy, does not count itself. A quorum in R1 and R2 is then over two thirds of the *other* validators' power, until it has flushed a block at a height that they cleared. |
| R5 | At least a third of the power must be among those answers without knowing of a loss. Every certificate has a signer in such a group, who remembers it. |
| R7 | A halted or retired ledger makes no block. There R4 also ends once a quorum, by R4 and R5, has said that it is **idle** at the node's own position: it has no lock, and has signed nothing in that round. The node's former self then helped to make no block final there, and was no further. A node without a seat at that height needs only a quorum without a lock, in any round. |
| R8 | A node under R4 has forgotten its lock. At a height that R2 has not cleared, it asks its peers for theirs, and counts only those who speak from a round that R1 has cleared. It prepares a block only once it holds a lock as high as those of a third of the power, none of whom is under R4. |
| R9 | A node comes under R4 when it gets a block whose certificate has a vote of its own that its signer lacks. It then takes back its answers. Likewise, a peer counts as under R4 while it answers from below a block that it voted for, among the last 16 that the node started with. |

A node that has lost only its data is not under R4, since its signer remembers its votes. It signs again once it has fetched the blocks below its signer's position.

Until R4 ends the node says so to its peers, and does not count toward the third that keeps a node in touch or a halted ledger readable.
A node without a seat ends R4 too, at the first block since its start whose height R1 or R2 clears, however far it trails.
