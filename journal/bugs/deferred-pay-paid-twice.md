# A restored home paid a batch twice where a builder's `pay` settles later

Found by an independent tester (a model).

**How it showed.** A builder's `pay` booked an order, which `EveryBlock` settled. A home that had lost its `batches` folder paid a row of 100,000 again, and exited with 0.

**Cause.** The search looked at a transaction only if one of its events moved the sender's funds.

**Fix.** `EventFilter.Sent` gives the account's successful transactions, whatever their events, and the search takes its rows from those.
A node's index holds only the accounts that events name, so `--trust-index` now has no effect on a builder's application. The first version overlooked that, and the test caught it. An application that takes a built-in one's name still passes for it here.

Refusing batches on every ledger with a builder's `pay` would have been shorter, but those work today.

**Test.** `TestAPayThatMovesNothingYetCountsForItsRow`.

**Cost.** The search reads every block's transactions as well as its results. We did not measure that.
