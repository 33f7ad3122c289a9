# A large successor that was approved offline never got its first state

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** A successor of 280 MiB was approved with `--sign-only`, which hands over nothing. The manual says to run `launch` again then. That was refused, so no node started and the funds stayed frozen.

**Cause.** `launch` asks whether the line's newest ledger is retired. By then that was the successor itself, which was running. The code that carries on with an approved launch could not be reached, and had no test.

**Fix.** If the exported ledger has a successor of this very name and first state, the launch carries on and hands the file over. Anyone who has the export can run it, so `approve` was left as it is.

**Test.** The end of `TestASuccessorOfAnySizeKeepsItsApplicationsVersion`, which failed before the fix.

**Cost.** None.
