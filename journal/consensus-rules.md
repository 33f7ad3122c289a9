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
