# A reader in a hurry never got past its first deposit while the provider was frozen

Found by an independent tester (a model), in the area of the clients.

**How it showed.** A Go reader of events with a deadline of 1 s was served in 0 of 12 polls, once a block held a payment.

**Cause.** `Ledger.Currency` first gave the provider 1.2 s.

**Fix.** A running ledger is asked first. If it has just frozen, that look-up waits out the client's patience. [Other calls still have the fault](short-deadline-spent-on-frozen-provider.md).

**Test.** `TestAReaderInAHurryGetsItsDepositWhileTheProviderIsFrozen` failed before.
