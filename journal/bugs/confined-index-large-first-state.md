# A follower with `--index` never started on a ledger launched with 1.4 million balances

**Found by.** An independent tester (a model).

This is a second report of [the confined follower's missing temporary folder](confined-index-needs-tmp.md), which gives the cause, the fix and the tests.
