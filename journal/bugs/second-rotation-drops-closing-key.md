# A second rotation dropped the key that a ledger on another host needed for its closing

**Found by** an independent tester (a model), on real processes.

**How it showed.** The ledger ran on a host that was down as it retired. Two rotations on the validator's other host both passed, and the ledger could then not be closed.

**Cause.** The guard asked only whether this host's own node owed a closing.

**Fix.** It also refuses while a ledger that is left to other hosts has no recorded end, and is not seen to have taken up the last rotation.

**Test.** `TestARetiredLedgerOnAnotherHostMayNeedTheOldKeyUntilItHasEnded`.

**Cost.** Such a rotation waits for the end, or takes `--force`.
