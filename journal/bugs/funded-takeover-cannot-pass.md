# A takeover with `--fund` was entered, though nobody could approve it

**Found by.** An independent tester (a model), in the area of the operator's tools.

**How it showed.** `consumer launch --state FILE --fund bob=5` on a retired ledger was entered, and took the name and a deposit. `approve` refused it as "stale or altered", and advised a new export, which does not help.

**Cause.** The grants went into the first state, and approvers compare that with the old ledger's last.

**Fix.** `launch` refuses `--fund` and `--fund-file` for a takeover, and names `--copy`.

**Test.** A step of `TestASuccessorOfAnySizeKeepsItsApplicationsVersion`, which failed before the fix.

**Cost.** None.
