# A vote for a provider's fee that nobody could pay ended all transactions for good

Found by an independent tester (a model), in the area of cross-chain validation.

## How it showed

Three of four validators voted for a fee of 100 times the richest balance. It took effect at once. The vote back and every undelegation were refused with `fee_too_low`.

## The cause

The fee was bounded only by the largest amount, and a vote pays the fee like any other transaction.

## The fix

From version 4 of the rules, a vote that raises the provider's fee fails unless its sender could pay the new fee ten times. When the motion is due it is void unless operators with over two thirds
of the power still could. The first check alone is too weak: a ballot lasts a week, a motion can wait for a height, and funds and seats move meanwhile. The second alone would say nothing to the voter.

Free votes for seated validators were considered. They would need a second path through admission and the mempool, and let any seat fill blocks for nothing.

The other votes were read for the same trap:

| Vote | Can it end all voting? |
| --- | --- |
| The provider's `--version` | Yes: no program has a version 2, so every node stops. Only the command checked that, and `--force` skipped it. The provider now refuses it |
| The provider's price of state | No. It is charged for each whole KiB, and a vote is smaller and adds less |
| The provider's limit of state | No. A vote is vital |
| A consumer's terms | No. The vote is on the provider |

## Tests

`TestOnlyTheStrictRulesRefuseAVoteThatWouldEndAHealthyLedger` and `TestAFeeIsVoidIfAQuorumCanNoLongerPayItAtItsHeight` fail without the fix. `TestTheHighestFeeThatPassesCanBeVotedBack` holds the edge.

## The cost

With the default allowance of 10,000, operators must be funded before they can raise the fee over 1,000. A holder whose free balance is below a legitimate fee still needs a payment or a sponsor to undelegate.
A network that is already locked stays locked.
