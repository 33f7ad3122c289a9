# After `abandon`, a later transfer was called delivered and never paid

Found by an independent tester (a model). **Open in part:** a forced command can still do that to a transfer that is sent at once.

**How it showed.** A consumer's block with a transfer of 500 was lost everywhere, after the provider had read it. The operators abandoned it. The next transfer was debited and shown as delivered, but its recipient got nothing.

**Cause.** The command looked only at the signer's record. Transfers are matched by count, so the new one took the number of the abandoned one, and the provider passed over it.

**Fix.** There are two parts.

- `abandon` and `--forget` first ask how far other ledgers have read, and refuse to give up a block that one has. The refusal names the price of `--force`. They go by heights, so they also refuse a block that held nothing of note: a ledger that waits for a block may answer no query about its state.
- From version 6 of the rules, a ledger that sees a reader's counts ahead of its own passes over the numbers between. That holds for consumers and the provider, in both directions.
  With `--force` on real processes, a later transfer was paid both from and to the consumer.

**What is left.** The ledger sees those counts in its next packet from the reader. A transfer that is saved before that still takes a used number. These were weighed by reasoning, and none was built:

| Option | Verdict |
| --- | --- |
| Fail every transfer between a stall and the next packet | Ordinary stalls would fail users' transactions |
| Chain a hash over each link's transfers | It would show the mismatch, but needs a way to send the later transfers again, and new proofs in both directions |
| Have validators that forced the command prepare only a block with a fresh packet | The most promising. The signer's record must tell the node, and `--forget` needs the same |

**Tests.** `TestBlocksThatAnotherLedgerHasReadAreGivenUpOnlyByForce` and `TestTransfersGoOnAfterABlockThatWasReadIsAbandoned`. `TestATransferThatPrecedesTheFirstPacketAfterAnAbandonedBlockIsPaid` is expected to fail.

**Cost.** Both commands ask other nodes first. The provider reads one more value for each packet with transfers.
