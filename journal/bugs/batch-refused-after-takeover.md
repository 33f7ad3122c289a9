# After a takeover, a batch that named a node was refused

Found by an independent tester (a model).

**How it showed.** On a successor, `pay --batch --node URL` failed with "the next events are on quill (id 1), which the node does not serve". Release 0.4.0 paid it.

**Cause.** The [search for earlier payments](restored-home-pays-batch-twice.md) starts on the first ledger of the line, and a reader that named a node refused every other ledger.

**Fix.** Such a reader takes a predecessor's blocks from the profile's nodes, verified as always. It uses the named node, and its index, only for that node's ledger. It still does not go on to a successor.

**Test.** `TestASuccessorCountsOnlyThePaymentsThatItTookOver` in `payouts`.

**Cost.** With `--node`, `events` and `pay --batch` may ask other nodes for a predecessor's blocks. `--trust-index` does not shorten that part.
