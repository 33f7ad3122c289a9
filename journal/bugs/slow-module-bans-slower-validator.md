# A module could make blocks outlast their interval, and so get a slower validator banned

Found by an independent tester (a model).

## How it showed

Each transaction repeated a transfer whose `CheckMove` trapped 20 calls deep. Blocks took about 2 s. A validator with three quarters of a core never caught up, and was banned.

## The cause

A block's 600,000 units of work are 1.5 s of hostile code, even at the intended prices. And a hook's call paid nothing for its start, its reset or the stack trace of a trap.

## The fix

From version 6 of the rules:

- A turn of a ledger that runs a module has 300,000 units for each second of its interval (`chain.MostModuleWork`). That is 0.75 s at worst by the prices.
- Each call of `CheckMove`, `IsKeyless`, `OnArrival` or `OnReturn` costs 1 unit more, or 60 if it is stopped. A block's bytes already bound the number of other calls.
- The limit on keys of a large state holds for a whole turn, as the other limits do. Each quick block used to get all of it anew.

Leaders cannot size blocks by work in its place, since they deal a block before they run it.

## Tests

`TestAModulesTurnHasOnlyTheWorkThatFitsItsInterval`, `TestAHookPaysForItsStartAndForBeingStopped` and `TestFromVersionSixTheLimitOnKeysHoldsForAWholeTurn`.

## The cost

A module's ledger saves half as much at most: about 2,200 bids a second in place of 4,400, by calculation.
In one run of `scripts/module-cost.sh bin 2000 15` on four cores, the module of `items` saved all 30,000, but its p50 was 1,135 ms and its p99 5,215 ms, against 547 and 1,039 natively.
So that load is probably just over the new limit.

The bound rests on [measured prices](../bounding-a-module.md). A validator whose core is much slower than three quarters of that one can still fall behind a hostile module, if a quorum's cores are not.
