# A partly paid file paid twice under another spelling of its path

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** One row failed. The user corrected it, and named the file without the symbolic link. Bob's one row of 1,000 paid him 2,000.

**Cause.** The marker of an unfinished file was named by `filepath.Abs`, which resolves no link.

**Fix.** The [check of rows](gap-changed-batch-pays-twice.md) catches this whatever the path, also for a file that was moved or copied. The marker stays, since it alone catches a
paid row whose amount was corrected. It is now named by the resolved path. A marker under the path as spelled, which the last release wrote, still counts.

**Test.** `TestNoEditOrPathMakesABatchPayARowTwice`. It changes every row, so that only the marker can pass it.

**Cost.** None.
