# A transfer whose arrival was given up is called delivered

**Open.** An independent tester (a model) found it on real processes.

**How it shows.** A consumer's block takes a transfer, the provider reads that block, and operators give it up with `--force`. The funds are gone, as that command warns. But once a later transfer has arrived, `transfer show` calls this one `delivered`.

**Cause.** The provider has dropped the transfer, so the consumer skips its place. A status needs no record of a delivery: it takes a number that was passed, and has no refusal, for one.

**The attempt.** We let the provider keep what a consumer had confirmed, [as consumers do](lost-passage-leaves-books-short.md). The transfer then arrived again, and the test passed.
But one that the lost block had refused was sent back twice, and the books were left 500 short. Had it been accepted the second time, it would have been both paid and refunded.
A cure needs the provider to find a returned transfer's place in its queue, and an entry that tells a consumer to pass that place by. It also adds two writes to every transfer on the provider. That was not built.

**Test.** `TestATransferWhoseArrivalWasAbandonedIsNotCalledDelivered` is expected to fail.
