# A block that is finished after a takeover can hide it from a client

**Open only for a client whose clock is slow by over a `maturity_period`.** It was [noted as a limit](../clients-on-standing.md#limits), with no proof. It has not been seen on real processes.

**How it showed.** A block is stamped within the lease, and then stalls. The ledger is retired, and taken over by force. Over two thirds of its old validators then return without having read the provider, and finish the block.
A client that asked in that moment had proof of a new block within the lease. It took the ledger for running, and called that block's payments kept, unless the provider answered first.

**Cause.** A proof by whereabouts shows that the block became final after the nonce, and that its stamp is within the lease. It does not show that the lease still held then.

**What was mended.** If the lease is over by the client's clock, both clients now want a block that was made after the nonce. That is one which holds a nonce, or one that is two above the first, since no more can be stalled.
A running ledger's usual proof holds the nonce, so a fast clock still needs no provider.

| Option | What stands against it |
| --- | --- |
| Want such a block whatever the clock says | It is the whole cure, and was built first. Eleven of the Go client's tests then failed: their made-up nodes prove one block new again and again, which is this very fault. They need nodes that put nonces in blocks |
| Wait for the provider once the lease is over by the clock | A client with a fast clock would confirm nothing while the provider is down |
| Have validators sign their own time in their whereabouts | It is a new statement for signers, and so a new version of their protocol |

**A kept proof** was listed with this. A client keeps one for at most a `maturity_period`, which `TestAKeptProofDoesNotOutlastAShortMaturityPeriod` checks.

**Tests.** `TestABlockOfTheLeaseThatIsFinishedAfterATakeoverDoesNotHideIt` failed before with a true clock, and is expected to fail with one that has stood still. `TestAClockThatIsPastTheLeaseNeedsNoProviderWhileBlocksCome` guards the other side.
Both run the Go client in one process. No test reaches the new path of the TypeScript client.

**Cost.** With a clock that is fast by a `trust_period` and no provider, a proof by whereabouts takes up to two more blocks.
