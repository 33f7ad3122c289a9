# A ledger that retired under a lock needed a vote to end

Found when [a test failed once](../the-provider-records-the-end.md#a-lock-at-the-retirement). An independent tester (a model) then showed it on real processes, on two or three of eight ledgers.

**How it showed.** A ledger stalled after a third of its power had locked on a block, and was retired. Every validator came back, but too few closed it.

**Cause.** Rule S5 lets no signer close below its lock, since that block may be final. Nobody voted on a retired ledger, so the lock never went.

**Fix.** A retired ledger finishes a locked block, and begins no other. A validator that has closed can never help with that, so each first takes a roll call, from the statuses that peers already send.

| It hears | It |
| --- | --- |
| A quorum without a lock | Closes |
| A third with a lock | Votes until the block is final, and closes after it |
| For 4 s, a quorum of which fewer have a lock | The same |
| No quorum | Waits if it has voted at that height. Otherwise it closes after 4 s, if nobody has a lock: the quorum that prepared a block can finish it alone |

The signer's rules are unchanged, so a lie in the roll call can cost only time.

| Other options, by reasoning only | Verdict |
| --- | --- |
| Close in spite of the lock | Unsafe. The validator's own commit may be in a certificate that a client holds |
| End below the block once a third say that they never committed it | Unsafe if one of them lies |
| Close at the locked block, and certify it once the provider has recorded it | If validators left in between, the end would name a block that no client can verify, for ever |

**Tests.** `TestALedgerThatRetiresUnderALockIsClosedOnceVotesGetThrough` was expected to fail, and passes. `TestALedgerIsClosedWhereverInARoundHalfItsValidatorsWereCutOff` tries 24 moments.
`TestALedgerThatLostItsQuorumAtAnyMomentIsClosedOnceItsValidatorsReturn` runs real processes, and `TestAVoteEndsALedgerThatHasLostHalfItsValidators` no longer avoids the middle of a round.

**Cost.** A closing may take one more exchange of statuses, or 4 s without a quorum. Validators that have voted at the last height must be up together, and not merely in turn. A block from before the retirement may become final after it.

## What still needs a vote

Nobody believes the votes of a set that has been paid, unless the present validators cover it with the same keys. So its locked block cannot be finished.
A validator that returns just as the 4 s end can also make some close while others vote.
