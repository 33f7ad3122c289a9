# A holder that had bonded its whole balance could not pay for undelegating

Found by an independent tester (a model), in the area of the core.

## How it showed

With a fee of 1, a holder of 1,000 delegated 999. Its undelegation was refused with `fee_too_low`, though the manual promised that a holder can always leave.

## The cause

A fee comes from the balance or from fee credit, before the transaction runs. Stake and unclaimed rewards pay none.

## The fix

Under rules 4 a sender that cannot pay sends one kind of transaction for nothing: a single undelegation of all that it has with a validator (`ledger.Waiver`, `provider/waiver.go`).
Its payout then pays for whatever else it wants to do, such as a claim. Three things keep that from being a free flood:

- It uses up a holding, and making one costs a fee. One fee makes at most 16, so it buys at most 16 free transactions of one operation each.
- A block holds it only if it succeeds.
- A pool takes one such transaction of a sender at a time.

That missed [one that follows a failed transaction](free-undelegations-slow-everyone.md).

| Other rule | Why not |
| --- | --- |
| No fee for any undelegation of a sender that cannot pay | One can fail or take one unit, so a holder could fill blocks for nothing |
| The fee comes out of the stake | It releases stake before its unbonding period, which another promise forbids |
| The fee is owed, and taken from the payout | A new record, and a holding that is smaller than the fee leaves for nothing all the same |
| A delegation must leave some fees | It breaks programs that delegate all, and the next payment can spend the reserve |
| The commands keep two fees back | This was built first. A program could still bond all, a vote could raise the fee, and scripts needed a new `--force`. It was removed |

## Tests

`TestAHolderThatHasBondedItsWholeBalanceCanLeave` was expected to fail, and now passes. Three more in its file hold the bounds, and `TestAHolderWithNothingButStakeUndelegatesAll` runs the commands.

The fix dropped that test's case of a sponsored holder, which the waiver would have passed without any credit. It is back in a form that only the credit can pay for: the holder takes
a part of its stake, and is refused a second part. `TestASponsoredHolderWithNothingButStakeLeavesOnItsCredit` shows that credit is charged before any fee is waived.

## The cost

A sender without funds costs an entry node two more reads. The last validator's only holder cannot take all, and without funds it learns that only when its transaction expires.
