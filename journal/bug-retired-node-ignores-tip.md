# A node never fetches a retired ledger's blocks once its signers are replaced

**Open.** No fix was tried: it changes what a node believes, and came too late to be tested well.

**Found by** an independent tester (a model), who was testing the fixes for retirement and votes.

**How it shows.** A node is down at a ledger's end, or loses its disk later, and the keys or the stake have since changed. It stayed at block 10 of 31
with three peers, logging "an old validator set is not believed". Clients still verify and export the ledger from the nodes that have it, but each lost disk removes a copy for good.
Until it is fixed, copy a retired ledger's data when a validator moves.

Seen once, on a ledger with no [tip](the-end-of-a-ledger.md): such a node said `caught_up: true` at block 5 of 34, and `consumer export` on its host wrote block 5 as `final: true`.
Compare the heights on several validators before launching a successor. That case has no test.

**Cause, from reading.** `Sync.vouch` in internal/engine/catchup/anchor.go accepts an anchor only by overlap with the checkpoint, or by `Liable`. Clients believe the provider's tip, and nodes are
told only its height (`Retirement.Reached`). For the export, `isReadable` ignores what peers claim, and `findLastState` falls back to the host's own copy.

**What a fix needs.** The supervisor passes the tip's hash to the node, and `Sync` takes it as an anchor. No export is called final while its node's `network_height` is higher.

**Test.** `TestANodeFetchesARetiredLedgersBlocksAfterItsSignersAreReplaced` in cli/usertest, expected to fail.
