# After `abandon` on the provider, a consumer halted for good

Found by an independent tester (a model).

**How it showed.** A provider's block with a delegation was lost everywhere, after a consumer had applied it. Once it was abandoned, that consumer took no later update. Nothing had warned the operators.

**Cause.** The consumer's log of updates holds the hash of the abandoned one, so it can verify no other history. The command looked only at the signer's record.

**Fix.** [The command refuses unless forced](abandon-loses-later-transfer.md). It names the consumers that have read the block, and says that they may have to be retired and taken over.
It goes by what their nodes say, since nothing can be proven while the provider waits. A vote that ties a consumer's log to the new history would save it, and was not built.

On real processes we forced the command, retired the halted consumer, voted its end, and launched a successor. That sent a transfer.

If the block also held a transfer to that consumer, the provider refused every successor, which had taken more than was sent. From version 6 of the rules it accepts one.

**Tests.** `TestBlocksThatAnotherLedgerHasReadAreGivenUpOnlyByForce` and `TestAConsumerThatAnAbandonedUpdateHaltsCanBeTakenOver`.

**Cost.** One node that overstates can make the command refuse. A home that has no consumer's genesis asks none.
