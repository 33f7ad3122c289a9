# `validator unjail` failed when it was run as advised

**Found by.** An independent tester (a model).

**How it showed.** In the validator's own home, the command that the status and the alert give said `--from is missing`.

**Cause.** It lacked the fallback to the home's validator that `leave` has.

**Fix.** `operating.identify` has that fallback, so approvals and votes get it too.

**Test.** `TestAValidatorsOwnHomeNeedsNoFromToUnjail`.

**Cost.** None.
