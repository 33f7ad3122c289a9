# A restarted signer raised no alert for a ledger without hosts

Found by an independent tester (a model), on real processes.

**How it showed.** A ledger's hosts were down, and the signer restarted. `HarborNoHostReady` never fired, and `signer status` showed an empty table.

**Cause.** The signer listed a ledger only once a host had connected for it, so the gauge was absent and not zero.

**Fix.** At its start it lists every ledger that it has a record of.

**Test.** `TestASignerListsARecordedLedgerThatNoHostHasConnectedFor`.

**Cost and limits.** A ledger for which no host has ever connected is still unknown to the signer.
