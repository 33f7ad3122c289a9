# At the limit of 512 changes, "redelegate all" failed if the account had stake with the target

Found by an independent tester (a model), in the area of cross-chain validation.

## How it showed

An account had delegated to v1 in 512 blocks above the horizon, and had 5 units with v2. Moving all to v2 failed with `too_many_open_entries`, though the manual promised it.

## The cause

The cap was waived for the source only. Each lot keeps the block since which it backed the old validator, because a slash needs that, so all 512 became lots of the target.

## The fix

From version 4 of the rules, a redelegation that empties its source may leave the target with 1,024 lots. Merging the lots was not an option, since a slash would then follow the wrong funds.
The manual now says that the limit is also one of lots, which explains the refusal after 307 blocks that the tester saw.

## Tests

`TestAHolderAtTheLimitCanRedelegateAllToAValidatorThatItBacksAndThenLeave` fails without the fix. It goes on to build the largest holding that there can be, and to leave with it within one transaction's work.

## The cost

A holding can have about 1,536 lots, up from 1,024. Such a target takes no further delegation until the horizon passes the move, and a second full holding does not fit. Undelegating always works.
