# A module could fill every disk without a transaction, and pass its limit of state without end

Found by an independent tester (a model).

## How it showed

An `EveryBlock` that emitted 14,000 events wrote 240 GB a day on an idle ledger. An operation that the module marked as vital took the state to 289 MiB under a limit of 16.

## The cause

Only the state was bounded in `EveryBlock`, and not the events. Vital growth was left to the builder's care, though validators need not trust a module's builder.

## The fix

From version 6 of the rules, and only for modules (`ledger/untrusted.go`):

- A module's vital operations fail with `state_full` at a quarter over the limit. Harbor's own are spared.
- `EveryBlock` may emit 8 KiB for each turn and 1 KiB for each transaction, and may run 4 MiB ahead of that. A call that would go further fails, and succeeds in a later block.
  A flat limit for each block was simpler, but an honest call that pays 2,000 accounts at once would then have failed for ever.
- The events of `OnArrival` and `OnReturn` count toward the block's work for arrivals, so further transfers wait. No hook fails for this, since a failed `OnReturn` would lose the application's record of a refund.

## Tests

`TestAModulesVitalGrowthEndsAQuarterOverTheLimit`, `TestAModulesEveryBlockEmitsABurstAndThenOnlyItsRation` and `TestArrivalsWaitOnceAModuleHasEmittedMuchAboutThem`.

## The cost

An idle hostile module can still write 0.7 GB a day, and the events of [2,000 payments a block](old-module-stops-at-rules-6.md). Transactions and transfers can write far more, as on any ledger, and a builder who holds the ledger's currency can afford any fee. The manual now says so.
