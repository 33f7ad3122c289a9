# Believing a set only while it is liable

## The problem

Release 0.1.0 proved that a header's set had once been the provider's, and then believed it. `light.Reach` ran
backward as readily as forward, and a test even said so: "an old receipt still verifies". But validators who have
been paid can sign anything at no cost.

It shows on a devnet whose four founders are replaced, withdraw, and then start old backups of their homes. Against
0.1.0, with a network file a second old, `harbor receipt verify` accepts their payment of 1,000,000, and a new follower
of Quill calls itself caught up on their fork. A false entry node gets a false balance accepted. A profile that has
stored a false height then refuses every honest node. The honest case failed too: once the provider's nodes had
pruned, a true old receipt could not be verified at all.

The attacks are now tests, in `cmd/harbor/succession_test.go` (real processes), `client/liable_test.go`,
`web/client/test/succession.test.ts` and `internal/engine/catchup/anchor_test.go`. The first two were also run against 0.1.0, and fail there.

## Which sets are believed

"No set older than the checkpoint" is the simple rule, and it is wrong. A consumer's set always lags, and a halted
consumer's may be weeks old. Its stake is still liable, because that consumer holds the horizon. So the horizon is
the rule: an earlier set is believed if its P is not below the horizon of a recent provider's header. Recent has to
be by the clock as well as by height, since a false node could otherwise show the horizon of a 13-day-old checkpoint.

A checkpoint's date had the same fault. A hand-over is signed by a set as old as the halt, and its header's time
made that set look new. Now a consumer's header dates a checkpoint only if it holds a transaction or renews the same
set, which both need a lease. A client that reads only a quiet consumer asks the provider at half of `trust_for`.

## How an old header is linked

Signatures cannot do it, so some node has to keep something of every block. Only the last option was built; the
other sizes are arithmetic, for one ledger and a year of one-second blocks.

| Option | In the state | On each disk | A proof | Blocks from before the move to rules version 2 |
| --- | --- | --- | --- | --- |
| Every hash in the state | 1 GB, in memory | | 1 KB | Not covered |
| A Merkle mountain range, with its leaves in a file | 1 KB | 1 to 2 GB | 1 KB | Not covered |
| Parent hashes alone | | 2 to 4 GB | Up to 9 GB | Covered |
| Liable validators attest the old hash on request | | 1 GB | 50 signatures from 50 nodes | Covered |
| **Every 1,024th hash in the state, then parent hashes** | 3 MB | 2 to 4 GB | Up to 300 KB, in three calls | Covered, by a longer walk |

The mountain range was the first plan. It fails on the upgrade: a block can commit only to what its state holds, and
pruned nodes lack the old hashes. Receipts from before the move would need a chain of headers anyway, so there would
be two files, two ways to fetch them and two proofs, in Go and in TypeScript. With milestones there is one of each,
and the rule in the ledger is three lines. Attestation would put the signing key behind the public API.

Headers leave a segment when it is deleted, into a file of their own. With the parent hashes left out and DEFLATE,
512 headers of an idle Quill take 31 KB. A node that starts from a snapshot fetches these files' contents from peers,
newest first, so that each page is proven by the one above.

The whole path was tried once on real processes with 10 ms blocks. A devnet of 0.1.0 made 5,400 blocks and a receipt.
It was upgraded, its founders were replaced and stopped, every node pruned to block 11,909, and each remaining validator
was wiped in turn. At height 27,000, on a busy machine, `harbor receipt verify` took 0.05 s for a receipt from after
the move. The receipt of block 8, which is 6,100 headers below the first milestone, took 0.13 s.

## Nodes

A node that is behind its checkpoint replays blocks of sets that may have left. Three rules were considered.

- **Do not answer until the checkpoint's height is reached.** A fork reaches any height, and any P, since the
  founders can fork the provider too. The node would also have the fork on its disk by then.
- **Put the horizon in the checkpoint.** It fails for the same reason: on a fork, P is the forger's word.
- **Judge the set.** A node believes the next set if every quorum of it holds over a third of the checkpoint's power
  (`light.Covers`), or if the provider proves it liable. Otherwise it takes no vote, finds a later header that liable
  validators signed, and follows parent hashes down to its head before it runs a block. This one was built.

An ordinary restart passes by `Covers` and asks nobody. A consumer's node has no view of the provider, so its host
answers the question of liability with the same Go client that users have.

Peers' offers of snapshots were weighed by their power in the node's own set. For a new node that is the founders'
set, so the forgers outweighed everyone. Behind the checkpoint, weight now comes from the checkpoint.

## A poisoned profile

The first idea was to drop a stored height once a recent header contradicts it. That needs a probe before the first
query, and does nothing on a halted ledger. It is also no safer than ignoring the height, since a false node can supply
a recent header. So a profile now stores the block's time beside its height, and a height without one is ignored.

## What is left

- A retired ledger has no liable header, so its receipts stop verifying once two thirds of the power has changed. The
  provider could record the last header that it took, but nobody is bound to keep a retired ledger's headers.
- A validator whose checkpoint and blocks have both expired cannot tell a fork from a network that stood still, and a
  network must be able to resume. It warns and goes on. Followers and empty disks refuse.
- The simulator's nodes have no checkpoint, so it plays none of this.

## What an old header costs

That takes three calls and at most 300 KB. A block from before its ledger moved to version 2 takes one more call
for each 512 blocks between it and the move. Nodes keep headers when they prune, and one that starts from a
snapshot fetches them. Only headers that every node pruned under release 0.1.0 are gone.

An old receipt may need nodes to prove its block. The profile then keeps the block's hash in `proven_blocks`, so that the receipt verifies offline.
`VerifyReceiptAnew` first brings the checkpoint up to date, so that the hash is kept for later checkpoints too. `former_ledgers` lists ledgers whose names have passed on.

## What a client and a node believe, case by case

| A header's signers | Are believed |
| --- | --- |
| Hold over a third of the checkpoint's power | At once |
| Are a later set of the provider | Once the provider's headers lead to them from the checkpoint |
| Are an earlier set, such as a halted consumer's | While the provider's horizon has not passed them |
| Are any other | Never. The header is believed only if it is an ancestor of one that is believed |

- **A checkpoint expires.** A profile's `trust_for` is at most two thirds of `unbonding_period`. After that the
  client refuses to work, and you need a newer checkpoint from a source that you trust. When a vote shortens
  the period, `harbor` lowers `trust_for` in its home, and a node goes by its newest block's periods; a program that keeps its own profile must do so itself.
  After a vote for a longer period, `harbor` raises it only together with a checkpoint from after the vote.
  A devnet's checkpoint never expires.

- **A retired ledger verifies for ever up to its [tip](../docs/cross-chain.md#the-tip),** which is its last block once closings or a vote have ended it.
  Later blocks verify only while over a third of the present power signed them, or their set is still liable. A receipt from before the tip needs a node of the ledger for the headers in between.

A node starts from the checkpoint in its home's profile, which a running validator renews every ten minutes.
A node that is catching up meets sets that are older than its checkpoint. It believes such a set in two cases:

1. Every quorum of that set holds over a third of the checkpoint's power.
2. The provider proves that the set is still liable.

Otherwise the node finds a later header that liable validators signed, or the ledger's [tip](../docs/cross-chain.md#the-tip), and takes only the blocks and snapshots that are its ancestors.

- **Every node stops once both its home's checkpoint and its newest block are older than `trust_for`.** Run `harbor network join` with a newer file.
  The node of a halted consumer needs no help: its supervisor keeps renewing that checkpoint, and the running node takes it up.
