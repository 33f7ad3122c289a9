# Nobody could undelegate one unit from a last validator that was banned

Found by an independent tester (a model), in the area of cross-chain validation.

## How it showed

The only validator was banned and kept its seat. An undelegation of 1 from its 951,000 failed with `last_validator`.

## The cause

`keepingOne` failed any change after which no validator was eligible. A banned or jailed one was not eligible before either, so the amount did not matter.

## The fix

From version 4 of the rules, stake may leave the last validator as long as some remains, whatever its standing. A jailed last validator still cannot `leave`, since it could then never return.

## Tests

`TestHoldersCanLeaveABannedLastValidatorDownToItsLastUnit`, which fails without the fix and also holds version 3 to the old answer. An older test pinned the refusal of one unit, and now pins that of the whole stake.

## The cost

A banned last validator can run the network with one unit at stake, as an unbanned one could already.
