# An operation of version 2 opened the currency under version 1

Found by an independent tester (a model), in the area of funds and builders' applications.

**How it showed.** A ledger had a closed currency, and its version 2 added an operation marked `.FreeingFunds().Since(2)`. A transfer that the old program
had saved as `not_allowed` succeeded under the new one. So upgraded nodes could not replay it, halves of the validators rejected each other's
blocks, and once all had upgraded the currency left before any vote.

**Cause.** `Application.commonOperations` chose between two copies of `harbor-send` and `harbor-pay` by whether any listed operation was marked. It ran
when an operation was looked up, where no version is known.

**Fix.** There is one copy of each, and its handler asks the application, with the block's version. `FreeingFundsSince` names the version for an operation that
existed before it freed funds, which had no way to say so.

**The old blocks are ambiguous.** Under rules 3 and version 1, the same transfer is `not_allowed` if the first program made the block, and a success if the second did. The block does not
say which. Applying the fix to all rules was the first plan. It would have broken the replay of a ledger that runs well today, merely by an upgrade of Harbor.
So `.FreeingFunds().Since(2)` keeps its old meaning in blocks of rules 3, and `FreeingFundsSince`, which no old program has, holds under all rules. The manual now gives only that form.

**Tests.** `TestAClosedCurrencyStaysClosedUntilTheVersionThatOpensIt` in `app`, and `TestBlocksOfEarlierRulesKeepTheFundsThatALaterVersionFreed` in `internal/ledger`.

**Cost.** Part of rules 4. A transfer walks the application's list of operations once, as its look-up did before.
