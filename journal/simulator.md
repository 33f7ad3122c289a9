# The simulator

The promises must hold through orders of events that real processes meet once in months, and a failure is
of little use unless it can be had again. So the engine has no goroutine, socket or clock, and
`internal/lab/sim` runs whole networks of it from a seed.

## Choices

**Cheats stand outside the engine.** A switch for misbehaviour in the product was out of the question,
and a second, dishonest engine would have to follow every change of routing. An adversary is instead a
function between a true engine and its links. To forge a block it copies that engine's state and builds
another. It needs no votes of its own to be routed: it sees every vote on the wire, as one who controls the
network would. Votes moved from the leader to several collectors while this was written, and no adversary changed. Parcels did change the
one function that cuts a forged block into messages.

**A fork counts when it is possible.** The checker adds the cheats' power to the honest commits that it
has seen. If that makes a quorum for two blocks, the run fails, whether or not any cheat was clever
enough to use it.

**The fault budget holds by construction.** Stake moves in every block, so whether some validators hold
under a third of *every* set cannot be known when a disk is wiped. Each validator therefore has a floor
and a ceiling that traffic never crosses, and a fault is allowed only if it fits the worst set. Most
ceilings are 24% above the floor. Then one of four or two of seven may be faulty, and any small change
still reshuffles the seats.

**Signatures are real.** Checking them was about half of a run's 0.5 core-seconds in a profile of 200 seeds.
Faking them would need a hook in the product, and would blind the runs to junk signatures.

**Links lose more than real ones.** A real link delivers or ends. The simulated ones do that under
partitions, and under other faults also lose, repeat and reorder messages silently.

## What it found

No seed has broken a safety promise: the last full run, at commit `4f40444`, passed 20,000 seeds with
809,291 final blocks and 479,547 faults. Three faults of liveness turned up, and none of them as a failed
seed. Each now has a test that fails without the fix.

1. **A dangled snapshot stopped all blocks.** A download silenced the requests for blocks, and a peer could
   start another each time the last timed out. Reading the code suggested it, and a new adversary showed
   it: a node 150 blocks behind did not catch up for 125 s, until its honest peers wrote a snapshot at
   block 600. The random runs had missed it, because they write snapshots every few blocks. Blocks now wait
   for chunks for 10 s, and only once until some download succeeds.
2. **Rounds could race.** I listed the seeds that were slowest to recover, and one had made a block in
   round 768. With one of four nodes down and one lying about its position, the skips made certificates
   while the answers made no quorum for R1, and R3 skips without waiting. A script reached round 9,069 in
   10 s. That is beyond the faults under which progress is promised, but the harm outlasted them: each
   round is a flush to a file that is emptied only at a new height and stops the node at 1 GiB. From round
   9 on a round now has a least length, which grows by 50 ms a round up to a second.
3. **Strangers could outvote a snapshot.** Offers were counted by link. Eight links without keys that
   kept offering height 10^9 held a wiped node off every real snapshot. Offers and manifests are now
   weighed by stake in the node's own set.

## Chasing snapshots

A node waited 5 s for a snapshot that its peers had already replaced, and by then the next could be gone too. A test failed on
33 of 200 seeds, and on none once the node gave up as soon as no source held the snapshot (`6750c2d`). That fix needed two more.
A peer that withdrew and renewed its offer made the node start afresh every few round trips, so it gives up at most every 2 s
(`921e8a2`). And a last chunk that came together with the withdrawal was thrown away, so a source whose answer has come is kept (`ee172fd`).
With three unreliable peers, 150 of 150 seeds then finished within a minute, against 148. A chunk that comes just after the withdrawal is still lost.

## Wrong guesses

- One seed in 8,000 ended with a node that lacked block 1, and I took it for a bug in fetching old
  blocks. Two of the four nodes pruned, the third was wiped, and the fourth's copy was damaged three seconds
  later. My first mend excused any missing block that no linked peer held, and stopped looking there. An
  independent reading showed that this would hide a node that dropped old blocks by itself. Now a gap is
  excused only where nodes prune, on a node that lost its disk, when no honest node holds the block, and the
  blocks below it are still compared.
- I expected that a node which says it has caught up is never far behind. The script in which a whole old
  set wipes its disks showed otherwise: those nodes are a quorum of the first set, and tell a wiped node that
  nothing has happened yet. It then answers from the genesis until it meets a later validator. It signs
  nothing that conflicts, and a client that passes its last height is not misled. The check therefore
  holds only within the fault budget of the set that the node asks. [Rule R5](bugs/known-27-wiped-old-set-vouches.md) later cured this for nodes that know of their loss.

## Left as it is

- A leader that withholds its shards and certificates, and reveals them just in time, is never skipped, and
  its slow blocks raise everyone's patience. In seed 30858 of an early version, with a fifth of the power,
  it made the blocks that it led take 3 to 5 s. Nothing punishes that.
- If no validator of a node's own set offers a snapshot, strangers and newer validators weigh the same, so
  one stranger can stall its restore. Blocks still come. Since cured: without a validator's offer the sources take turns
  (`TestStrangersFalseSnapshotsDoNotHideAnothersTrueOne`).
- The timeout of a round with a proposal grows to 30 s, so recovery after a long-contested height can take that long.

## The adversaries and checks of release 0.4.0

| Adversary | What it does |
| --- | --- |
| Equivocator | Proposes two blocks, ignores the lock, signs every statement, and reveals certificates late |
| Twins | Runs two nodes with one key, each heard by different peers |
| Withholder | Keeps shards, blocks and certificates from most peers |
| Time liar | Stamps blocks a year ahead, around the allowance, or as early as it can |
| Attendance censor | Records a bare quorum, and leaves out packets, evidence and transactions |
| Thief | Puts a payment with a junk signature in its blocks |
| Falsifier | Spoils a signature in its blocks' attendance |
| Bad sync peer | Claims height 10^9, lies about its position, and serves spoiled blocks and chunks |
| Snapshot dangler | Keeps offering a snapshot, and never sends a chunk |
| Garbage sender | Flips bits in its own messages |
| Confessor | Reports its own double-sign on an old, smaller stake, before the evidence on its present one arrives |
| Bad carrier | Answers those who seek a carrier, and then drops or alters what it should carry |
| Mute | Keeps its links and says nothing |
| Late leader | Holds back what it sends while it leads: longer after each block that was accepted, and less after a skip |
| Repeater | Forwards one batch of saved transactions to every peer, again and again |
| Usurper | Leaves out every transaction, and from the attendance whoever stands between the adversaries and a coming turn |
| Many names | Usurps. In an exam its power is spread over a third of the seats, side by side |
| Stake mover | In an exam, moves its stake before each block to whichever of its names would then lead |
| Stuffer | In each of its turns, sends a full block of signed transactions that no block could hold, and never proposes. Random runs leave it out |
| Credit hoarder | Asks every leader for all of its credit, and sends nothing. Random runs leave it out |
| Framer | Leaves the same validators out of every attendance, keeps its block from the next leader, and skips each honest leader's round at once without helping in it |

The last four leave no evidence, and so are never banned. Others that make blocks of their own also double-sign, and
send parts that do not lead to their header, or no opening.

The checkers require:

- One block at each height. Two blocks count as a fork once the adversaries *could* certify both.
- No honest key signs two conflicting votes.
- After a crash a node still holds each block that it had saved, and each that it has voted for since, in a height's first 64 rounds. It answers only once it has caught up.
- A proof of a ledger's standing verifies, and its height is not below any block that could have been certified when its nonce was drawn.
- No job shows a block to clients and flushes only afterwards.
- A transaction applies at most once, never after its expiry, and only if its user signed it.
- No block is further ahead of every honest clock than `clock_allowance`.
- Sets follow stake, consumers apply every update in order, and no transaction is saved past the lease.
- Nothing is acknowledged or paid early.
- Evidence gives one ban and one slash, which charges each holder exactly, on the most that it held at a proven height. Nobody else is punished.
- While only adversaries are at fault, they lead at most their share plus a tenth of the blocks and six more. At most 20 blocks
  with room pass by a transaction that an honest node accepted. No honest validator that votes is reported for downtime.
- Supply is conserved.
- Each transfer is in exactly one queue until it ends, once. Each asset is conserved, and the provider's books are right.
- Every unit of the fees that reach the provider is waiting, earned or claimed.
- No honest peer is dropped, and no node panics or stops without cause.
