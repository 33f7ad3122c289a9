# A row that was added to a finished batch paid every row again

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it showed.** Bob's one row of 100 paid him 200.

**Cause.** A batch is named by all its rows, so any edit makes a new one. The only guard went by the file's path, and lasted only while the batch was unfinished.

**Fix.** Batches with the same currency, sender, asset and memo form a group. Before a run signs anything, `Batch.CheckOverlap` reads the journals of the
group's other batches. It refuses if one has paid, or may still pay, the account and amount of a row that is due. A lock gives a group's batches turns, so two
files that run at once see each other. The check runs at every run, not only the first: otherwise a batch that was cut short could later pay a row that a second file had paid meanwhile.

**Test.** `TestARowThatAnotherBatchMayHavePaidIsRefused` and `TestBatchesOfOneGroupTakeTurns` in `payouts`, and `TestNoEditOrPathMakesABatchPayARowTwice` with the real program.

**Cost.** Whoever pays one account the same amount in two batches must now give them different memos. A run reads its group's journals once, one at a time: 55 MB for
each 100,000 rows. New batches have a small `group` file, so that other groups' journals are not read. Journals of the last release need no migration, since they hold
the signed transactions; they are read at every check. A second run of a batch now waits for the first, where it failed.

| Option | Why not |
| --- | --- |
| Skip the rows that match | A second payment of the same amount may be meant, and would silently go unpaid |
| Name a batch by something else than its rows | Every finished file of the last release would pay again |
| Keep the path's marker for ever | Saving under a new name passes it, and a job that always writes `payouts.csv` would stop |

A finished file in which *every* row's amount or account is changed shares nothing with the old one, and is paid as a new batch.

That has no fix: the same sender, memo and file are also how one pays a second set of people, or a second instalment.
