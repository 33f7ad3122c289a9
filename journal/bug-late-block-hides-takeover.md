# A block that is finished after a takeover can hide it from a client

**Open.** It was [noted as a limit](clients-on-standing.md#limits), with no proof. It has not been seen on real processes.

**How it shows.** A block is stamped within the lease, and then stalls. The ledger is retired, and taken over by force. Over two thirds of its old validators then return without having read the provider, and finish the block.
A client that asks in that moment has proof of a new block within the lease. It takes the ledger for running, and calls that block's payments kept, unless the provider answers first.

**Cause.** The proof shows that the block became final after the nonce, and that its stamp is within the lease. It does not show that the lease still held then.

**Options.** These were weighed by reading both clients, and none was built.

| Option | What stands against it |
| --- | --- |
| Always wait for the provider | No payment on any consumer could be confirmed while the provider is down |
| Wait for it if the lease has ended by the client's clock, as queries do | It is the likeliest cure. But a client with a fast clock then confirms nothing while the provider is down, which tests and the manual now promise |
| Have validators sign their own time in their whereabouts | It needs no clock of the client's. It is a new statement for signers, and so a new version of their protocol |

**A kept proof** was listed with this. A client keeps one for at most a `maturity_period`, which `TestAKeptProofDoesNotOutlastAShortMaturityPeriod` checks.

**Test.** `TestABlockOfTheLeaseThatIsFinishedAfterATakeoverDoesNotHideIt` is expected to fail. It runs the Go client in one process, with the validators' answers made by the test.
