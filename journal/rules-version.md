# A version for Harbor's own rules

Several fixes after release 0.1.0 change what a block does: a limit on state, graver penalties, new
operations. Applications had a version and Harbor's own rules had none, so any such fix would have
made old blocks replay to other roots. The kept homes in `internal/compatibility` test exactly that.

Three things were wanted. A running ledger moves at a block that all agree on, with no vote by hand.
A program that lacks the rules stops and says so. Released clients go on verifying.

## Who decides

Only the chosen options here and below were built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| A motion on the provider | It needs every operator's key. And a builder's consumer is another program, which may be upgraded much later than the provider |
| A height or time in the release | The network stops if too few have upgraded by then |
| Validators signal in the blocks that they lead | It takes a turn of every leader, and a tally in the state that the first rules cannot write |
| **Each ledger by itself: a leader proposes the move, and the vote on that block decides** | Chosen |

The first idea was that voters must check the leader's claim of a quorum, which would need signed
announcements in the block. They need not. A program without the version cannot run the block, so the
certificate is the proof. The announcement in a peer's status is only a hint that saves failed rounds.

A hint can be false. If validators under a third announce a version and then do not vote, every upgraded
leader proposes a block that fails, and only leaders with the old program make progress. The first
version offered the move in every round and had that fault. Now only round 0 does.

## Where the move is marked

| Option | Why not |
| --- | --- |
| The header's `Version`, or a new field | Released clients refuse every later header |
| A new field in the body | Released clients cannot decode that block. Each place that cuts a body into parts must learn of it |
| A special transaction | Voters run a block's attendance and deliveries before its transactions arrive |
| **An empty delivery, first in the list** | Chosen |

Release 0.1.0 decodes a delivery with neither packet nor evidence, and refuses to run it. That is just the
behaviour wanted of old clients and old validators. The code that spread blocks then needed no change. The price
is that a reader of deliveries must skip the mark, which `Body.Relayed` does. The audit and the simulator
both assumed that a delivery without evidence had a packet.

The moving block runs under the new rules from its start, so a role never sees half a block of each.

## New ledgers

They could have started on the first rules and moved in block 1. But a faulty leader could put that off, and
a state limit must hold from the start. So a genesis names its rules, in a field that the codec leaves out
while it is zero, and old geneses keep their hashes. The network's id leaves the field out too, since the
provider's first state records the same number.

## Queries

Clients run queries over a proof, so they must learn the version from the proof, or a node could choose which
branch of a query runs. A node therefore reads the version through its recorder. A 0.1.0 node does not, and
refusing its proofs would have cut off every new client until the validators upgraded. For such a proof the
client runs the query under every version and accepts only one same answer.

## What was run

A devnet of four validators and five ledgers was made by commit `5d3b21d` and loaded for 30 s. Under the new
program all five were on version 2 at the first look, 3 s after it was up. One validator was then wiped and came back,
and the audit passed over 439 blocks and 66,549 receipts from before and after. On such an upgraded devnet the old
`harbor` paid, read balances and stake, and verified receipts, also after a vote on a state limit, and paid on a
ledger that was launched under version 2.

A build with the newest version set to 3 was rolled over a running devnet. With one and two of four validators
upgraded, both ledgers stayed on 2. With three they moved, and the fourth stopped with "block 18 needs
version 3 of Harbor's rules, and this program has 2".

## Where the mark is made

A running ledger moves to a newer version by itself:

1. Each node announces its newest version to its peers.
2. A leader sees that a quorum has a newer version than the ledger's. It starts its block with a mark, which is a delivery with neither a packet nor evidence.
3. That whole block runs under the next version. If records must be converted, the ledger's role does that in this block, in `Migrate`.

A program that lacks the version never votes for such a block, so the block's certificate proves that a quorum has upgraded. Only the leader
of round 0 tries, so a false announcement costs a height one round. Before version 3 a minority could lead every round 0, so there validators skip a leader that does not try.
