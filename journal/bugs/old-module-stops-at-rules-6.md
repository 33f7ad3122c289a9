# An honest module of 0.4.0 stopped working under version 6 of the rules

**Found by.** An independent tester (a model).

**How it showed.** An operation that deleted 40 values of 32 KB and repaid a deposit failed with `too_much_work`. An `EveryBlock` that paid 800 members succeeded in 14 of 74 blocks.

**Cause.** [Removals](deletes-take-gigabytes.md) were paid from the handler's own budget, which ended them at 1 MB. The [ration of events](module-fills-disk.md) counted the bank's event for each payment.

**Fix.** Each call of a handler has a second budget, for 8 MiB of removals. What it uses counts toward the block's work, so a block can remove little more than before. The first 2,000 payments of each `EveryBlock` are outside the ration. Sparing modules that were approved earlier was not chosen, since those could then still kill a node.

**Test.** `TestRemovalsHaveABudgetOfTheirOwnWhichCountsTowardTheBlock` and `TestAModulesEveryBlockMayPayItsMembersInEveryBlock`.

**Cost.** An idle hostile module can write the events of 2,000 payments in each block. A handler that removes over about 9 MB must still do so in parts. A preview's work includes removals, so it can be over 4,000 for a transaction that succeeds.
