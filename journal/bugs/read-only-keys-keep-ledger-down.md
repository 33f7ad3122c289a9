# With read-only keys, a node did not start after a loss

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** `signing/` was made read-only, a consumer launched, and the data disk was replaced. That consumer's node never started again.

**Cause.** It was a regression of [the marker for later ledgers](emptied-backup-forks-later-ledger.md). The supervisor failed the start if it could not write one, where a node only warns.

**Fix.** The start goes on, and the node warns that it cannot notice a loss. So such a host counts as restored from a backup, on that ledger.

A mark in the node's own folder would have kept the protection. It was not chosen, since the operator's way out of a wait is to delete the marker, and there would be none.

**Test.** `TestANodeStartsAfterALossThoughItsMarkerCannotBeWritten`.
