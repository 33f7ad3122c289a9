# The export of a ledger that had a successor became a copy, without a word

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** A second launcher came after the takeover, with an old export and without `--copy`. A copy started, under the retired ledger's name.

**Cause.** The same as [for the large successor](oversized-successor-never-gets-state.md): `launch` took the state of the line's newest ledger for that of the exported one. A running ledger that has never dealt with another may be copied.

**Fix.** `launch` refuses the export of a ledger that a running or retiring one has taken over, unless `--copy` is given.

**Test.** `TestASuccessorOfAnySizeKeepsItsApplicationsVersion`, which failed before the fix.

**Cost, and limits.** None. A file that does not name its ledger is treated as before.
