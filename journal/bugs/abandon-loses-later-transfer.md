# After `abandon`, a later transfer was called delivered and never paid

Found by an independent tester (a model).

**How it showed.** A consumer's block with a transfer of 500 was lost everywhere, after the provider had read it. The operators abandoned it. The next transfer was debited and shown as delivered, but its recipient got nothing.

**Cause.** The command looked only at the signer's record. Transfers are matched by count, so the new one took the number of the abandoned one, and the provider passed over it.

**Fix.** There are three parts. The last two came with version 6 of the rules.

- `abandon` and `--forget` first ask how far other ledgers have read, and refuse to give up a block that one has. The refusal names the price of `--force`. They go by heights, so they also refuse a block that held nothing of note: a ledger that waits for a block may answer no query about its state.
- A ledger that sees a reader's counts ahead of its own passes over the numbers between.
- Until it has seen them, it [withholds what it sends](../withholding-after-a-stall.md). A consumer then returns each transfer whose number is used, as `transfer_number_used`. The provider only moves its queue along, since a place there is not a transfer's name.

**Tests.** `TestBlocksThatAnotherLedgerHasReadAreGivenUpOnlyByForce` and those in `internal/crosschain/transfer/abandoned_test.go`. The one for a transfer before the first packet was expected to fail, and passes.

**Cost.** Both commands ask other nodes first. A client of 0.4.0 does not see that a transfer is withheld, and may call it delivered until it is returned.
