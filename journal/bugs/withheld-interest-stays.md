# Interest that waited for a frozen launcher was not paid out after the unfreeze

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** A loan was repaid while the launcher was frozen. After the unfreeze the launcher still held nothing.

**Cause.** Only a later repayment released it.

**Fix.** Any operation of the application does, so the launcher can always get it. Doing so in every block would cost every lending ledger a read each time.

**Test.** `TestInterestWaitsInThePoolWhileTheTreasuryIsFrozen` failed without the fix, and the tester's script passes.

**Cost.** One more read in each operation.
