# A vote on a ledger's end gives up a saved block on which its voters are locked

**Open, and narrowed.** It was listed as a limit by design. A review (by a model) pointed out that [the proof](the-provider-records-the-end.md#what-cannot-be-mended) covers only a block that no voter holds.

**How it shows.** Four validators commit a block. Only two see its certificate, one gives a client a receipt, and both then lose their disks. The other two hold the block and a lock on it, but not as final.
They are too few to finish it, so the ledger ends by a vote at the block before, and the payment is `undone`. `consumer end` made that vote without `--force`, and said nothing of the lock.

**Cause.** A vote can name only a block whose state a node has as final.

**What was mended.** `consumer end` reads the signer's record on its host. If that has a lock above the block, it refuses, names the block that would be lost, and asks for `--force`.
A quorum of voters shares over a third of the power with any certificate. So one of them is told, unless they have all lost their records too. A signer on another machine is not asked.

**What would cure it.** The voters would run the locked block, and name it as the end. These ways were weighed by reading the code, and none was built.

| Way | What stands against it |
| --- | --- |
| Vote for the locked block, and let the provider's record stand for its certificate | The block store, the sync between nodes and both clients take no block without a certificate. Each needs a second kind of proof, and nodes of 0.4.0 would never get the block |
| Let those who lost their records sign a commit for it, once the vote has passed | It needs no new proof. But they may have lost their keys too, and the signer needs a rule under which that commit is no double-sign |
| Have the provider refuse a vote below any lock | A lock whose block is lost would leave the ledger without an end for ever |

**Tests.** `TestTheValidatorsThatAreLeftCanEndALedgerAtASavedBlockOnWhichTheyAreLocked` is expected to fail. It runs engines in one process.
`TestAVoterThatIsLockedOnALaterBlockGivesItUpOnlyByForce` runs the command on a real signer's record, and failed before.

**Cost.** A voter that is locked needs `--force`, also where its block was never final.
