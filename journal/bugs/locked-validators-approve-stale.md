# Validators that had committed a retired ledger's last block approved a successor without it

**Found by.** An independent tester (a model), in the area `core`.

**How it showed.** Three of four nodes lost power just after one had given a receipt, and before the other two had written that block's certificate. The first stayed down, and the ledger was retired.
The two, and the fourth that had been down, approved a successor from the block before, without `--force`. The payment of 777 was gone, and `tx show` called it `expired`.

**Cause.** `approve` passed any state unless it had a reason for doubt, and knew two: [a wiped node](wiped-nodes-confirm-final-export.md) and [a new host](failed-over-validators-approve-stale.md).
A lock on a next block was a third. An approver on another host, or without a seat in the last set, was never doubted at all.

**Fix.** The burden is turned round. `approve` passes only the state at which a quorum of the last set has [closed the ledger](known-11-unknown-for-ever.md), whoever asks and wherever. That is the test of `export`'s `final`, and both now share it.
The two special cases are gone. Closings come from any node that answers, and from the file that the validator's own node kept, so a takeover still needs no running node. `approve` waits 10 s for them, since a launch can follow the retirement at once.
The set of a ledger without a block now comes from the provider's proven genesis, and no longer from a node's word.

| Other way | Why not |
| --- | --- |
| Doubt a lock too, as the tester suggested | It leaves the approver on another host, and the one without a seat |
| Let an approver go by its own closing | Approvers are a quorum of the present set, which need hold nobody who signed the last block |
| Let `--force` alone waive the closings | It is also passed for a missing application. With `--state`, each validator still compares with an export of its own |

**Test.** `TestNoValidatorApprovesASuccessorOfALedgerThatIsNotClosed` was the test of a failover, and now has five approvers. Those on another host and the one that was behind passed before the fix.
That a locked validator does not close is held by `TestOnlyAValidatorThatCannotHaveCommittedALaterBlockClosesALedger`. The tester's script now gets a refusal, and its control an approval.
`TestASuccessorLacksNothingThatAnApproversOwnNodeHeld` now waits for the closings before it stops the nodes, and expects `final` from them.

**Cost.** If a third of the last set is gone, wiped, locked or on 0.2.0, every approver must pass `--force --state`. Nothing can then show that no block is lost. A refusal takes 10 s.

**What is left.** Closings are their signers' word. A validator that was restored from a backup can close too early, and counts as faulty.
