# A delivered transfer was called returned after the provider gave up a block

Found by an independent tester (a model), on real processes.

**How it showed.** A block of the provider held a transfer that quill refused. The block was read, and given up with `--force`. The provider's next transfer was delivered, but its status was `returned` for good.
The sender was also refunded for the first, which it had never paid.

**Cause.** The provider's own numbers go back with its block, so both transfers had the same one. The first one's return was recorded under it.

**Fix.** From version 6 of the rules, the provider drops the return of a transfer of its own that no kept block gave to that ledger. The proof that brings a true return also confirms the transfer, so its number is at most the last that the ledger has confirmed.
While the provider has yet to confirm a kept transfer that the ledger may have taken, it accepts the return as before, so that no true one is dropped.

Dropping only a number that the provider has yet to use would be simpler, but the next transfer may be sent before the return comes.

**Tests.** `TestTheReturnOfAnAbandonedTransferIsNotTakenForThatOfTheProvidersNext` failed before the fix, in both orders. `TestTheProviderTakesBackATransferThoughTheBlockThatReleasedItIsAbandoned` guards a true return.

**Cost.** One more read for each return to the provider. The two transfers [no longer share a number](providers-number-used-twice.md).
