# `rotate-key` after a lost signing key stopped a healthy network for good

Found by an independent tester (a model), in the area of operators.

## How it showed

One of three equal validators lost `signing/` while its nodes ran on with the key in memory. The manual said to run `validator rotate-key`. That restarted
the provider's node before it published anything, which ended the last copy of a key that every quorum needed.

## The cause

Each restart checked only that *some* key could be read. `restart`, `restart --at`, `update --address` and a crash had the same hole.

## The fix

The supervisor remembers the keys that each node started with (`heldkeys.go`). It writes back a missing file before any node starts, before it stops, and every ten seconds.
If a needed key still would not be read, because its file now holds another key or the disk takes no write, every kind of restart refuses before it stops a node.

A key stops being needed once the provider has another and the ledger has applied that block, or the node itself reports that its keys are wrong. So an
old key that the operator destroys after a rotation stays destroyed. When a node does not answer, the doubt goes to keeping the key.

| Option | Why not |
| --- | --- |
| Refuse when the others are no quorum | The validator is then one crash from the same end, with no way out |
| Publish first, and restart each node once its ledger has the update | The ledger needs the new key in the very next block, and it leaves crashes and plain restarts uncured |
| Have the node write the key back | A builder's program of an older release would not. The supervisor serves them all |

A supervisor of the last release remembers nothing. Against one, `rotate-key` refuses while a node signs and the published key is not on the disk.

## Tests

`TestNoRestartLosesASigningKeyThatOnlyTheNodesStillHold` deletes the folder before a rotation, a restart, a planned restart, a crash and a stop.
`TestAnOldKeyComesBackOnlyWhileALedgerStillNeedsIt` covers the key before. Both fail without the fix.

Two tests pinned the old behaviour. One expected a restart to end the provider's node and then complain; it now expects a refusal and the same process.
The other deleted a key under running nodes to play a restored backup, and now stops them first.

## The cost

The supervisor holds the signing keys in memory, as its nodes do, and reads two small files for each ledger every ten seconds. A key that is lost together with the
processes is still lost, and a ledger that needs its vote stays stopped. The manual now says to back up `signing/`.
