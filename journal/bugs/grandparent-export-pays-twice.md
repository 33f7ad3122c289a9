# A forced takeover took the export of an older ledger of the line

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** Ledger 2 succeeded ledger 1 and was retired too. Validators forced ledger 3 from an export of ledger 1. A batch that was run again paid a row twice.
With another export of ledger 1, `tx show` called a payment on ledger 2 `succeeded`, though ledger 3 lacked it.

**Cause.** Neither `launch` nor `approve --force` asked which ledger a file was from. So a height of ledger 1 became the handover height of ledger 2, by which readers judge what was undone.

**Fix.** Both refuse a file that is not the predecessor's export, by one function, `tieTo`. There is one exception, so that a successor whose nodes never got their first state does not end its line:
the file that it was launched from counts as its state at height 0, if the provider has read no block of it.

**Tests.** `TestASecondTakeOverRefusesTheFirstLedgersExport` failed before the fix. `TestASuccessorWithoutABlockCanBeTakenOverFromTheFileThatItBeganWith` covers the exception, without a network.

**Cost.** Validators cannot take back a takeover. Once a successor has run, only its own exports carry the line on.

**Limits.** The provider cannot tell which ledger a first state is from, so the check is the approvers'.
An early export whose state equals the last is launched with the last height, so `--force` with that file is refused. A new export passes.
