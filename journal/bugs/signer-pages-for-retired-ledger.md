# A remote signer paged for a retired ledger

**Found by** an independent tester (a model), on real processes.

**How it showed.** A signer started without its record. That of a retired ledger stayed lost, and `HarborSignerRecordLost` never ended.

**Cause.** The signer left out a retired ledger's gauges only while no host was connected.

**Fix.** It always leaves them out.

**Test.** The end of `TestALedgerOnAHostOfItsOwnIsLaunchedRelayedAndClosed`.

**Cost.** Each scrape starts one query of the provider for each live consumer.
