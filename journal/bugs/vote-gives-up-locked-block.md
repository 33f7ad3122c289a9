# A vote on a ledger's end gives up a saved block on which its voters are locked

**Open, and narrowed.** It was listed as a limit by design. A review (by a model) pointed out that [the proof](../the-provider-records-the-end.md#what-cannot-be-mended) covers only a block that no voter holds.

**How it shows.** Four validators commit a block. Only two see its certificate, one gives a client a receipt, and both then lose their disks. The other two hold the block and a lock on it, but not as final.
They are too few to finish it, so the ledger ends by a vote at the block before, and the payment is `undone`. `consumer end` made that vote without `--force`, and said nothing of the lock.

**Cause.** A vote can name only a block whose state a node has as final.

**What was mended.** `consumer end` reads the signer's record on its host. If that has a lock above the block, it refuses, names the block that would be lost, and asks for `--force`.
A quorum of voters shares over a third of the power with any certificate. So one of them is told, unless they have all lost their records too. A signer on another machine is not asked.

**What would cure it.** The voters would run the locked block, and name it as the end. The first of these ways was built and undone, as told below. The others were weighed by reading the code.

| Way | What stands against it |
| --- | --- |
| Vote for the locked block, and let the provider's record stand for its certificate | The block store, the sync between nodes and both clients take no block without a certificate. Each needs a second kind of proof, and nodes of 0.4.0 would never get the block |
| Let those who lost their records sign a commit for it, once the vote has passed | It needs no new proof. But they may have lost their keys too, and the signer needs a rule under which that commit is no double-sign |
| Have the provider refuse a vote below any lock | A lock whose block is lost would leave the ledger without an end for ever |

**The attempt that failed.** Commit f5ec632c let the vote name the locked block, with no change to the provider's rules.

1. Each node of a retired ledger fetched the block of the newest lock that it heard of, and showed the header in its status. It did so only while over a third of the power had its records and no later lock, since a rival of the same height would otherwise pass for kept.
2. `consumer end` took that header from the validator's own node, or from another once a third of the power had voted for it.
3. Once the end was recorded, a node waited 4 s for the true certificate, and then ran the block and stored it with a blank one. Peers and both clients took that only for the very block that a vote had chosen.

It held twice on real processes, where it took 78 freezes of a validator to get such a lock. The block's payments survived, both clients read them, and a successor had them. An independent tester (a model) then broke it in two ways.

| What it did | Runs | Cause |
| --- | --- | --- |
| It froze all of a ledger's funds for good, if the two holders lost their data between their votes and the running of the block | 3 of 3 | A vote for a final block first publishes its state. One for a locked block saved nothing, and no second vote is possible |
| Wiped validators' nodes exited again and again, 14 times in 150 s, in the very case that it was made for | 6 of 6 | Their recovery handed the blank certificate to the signer. A guard cured that in a private build |

It also brought [a data race](flaky-status-race.md), and programs of 0.4.0 could not read a ledger that had ended in this way. The bug loses one block, and only after `--force`, so the cure was worse and was undone.
A next attempt should have each voter run the block and publish its state before it signs. The wrong guess was that two holders of a block are as good as its published state.

**Tests.** `TestTheValidatorsThatAreLeftCanEndALedgerAtASavedBlockOnWhichTheyAreLocked` is expected to fail. It runs engines in one process.
`TestAVoterThatIsLockedOnALaterBlockGivesItUpOnlyByForce` runs the command on a real signer's record, and failed before.

**Cost.** A voter that is locked needs `--force`, also where its block was never final.
