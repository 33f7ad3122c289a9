# A transfer whose arrival was given up is called delivered

**Open.** An independent tester (a model) found it on real processes.

**How it shows.** A consumer's block takes a transfer, the provider reads that block, and operators give it up with `--force`. The funds are gone, as that command warns. But once a later transfer has arrived, `transfer show` calls this one `delivered`.

**Cause.** The provider has dropped the transfer, so the consumer skips its place. A status needs no record of a delivery: it takes a number that was passed, and has no refusal, for one.

**Test.** `TestATransferWhoseArrivalWasAbandonedIsNotCalledDelivered` is expected to fail.
