# A flood from many accounts to many destinations fails a bystander's transfers

Known from reading, and shown on real processes by an independent tester (a model). **Still open.**

**How it shows.** 4,000 accounts each send transfers to another ledger id that does not exist. 34 of a bystander's 68 transfers failed with `too_many_transfers_waiting`. Nothing is lost, and a later try succeeds once the flood ends.

**Cause.** `hasExit` adds all waiting transfers to those of the sender and of the destination. With ever new parties the last two terms stay near 0, so the first alone fills the room. Any 32-bit id is a destination.

**What has been thought through, and not built.**

| Option | Finding |
| --- | --- |
| Count all ids that are not known to run as one destination | A consumer does not know which ledgers run. It hears only of launches after its own, and a ledger that moves to new rules has kept none of those. An id that becomes known while a transfer waits also needs a record, or its load is never taken off |
| Share ids among a fixed number of buckets | The flood then reaches the bystander's bucket too |
| A smaller share for each sender | Accounts are free. In the report each flooder has about 8 transfers waiting, and the bystander about 12 |

The first would keep a destination that nobody floods open. It cannot keep the promise in full: the same crowd can flood every real destination, at the same cost, and is then not to be told from load. A fee is the only defence against that.

**Test.** `TestACrowdThatFloodsEverNewDestinationsFailsNoBystander` in `internal/crosschain/transfer`, expected to fail.
