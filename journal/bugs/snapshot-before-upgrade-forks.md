# A snapshot from just before the upgrade forked a ledger

Found by an independent tester (a model).

**How it showed.** Two of four disks were snapshotted under 0.4.0, rolled back with a reboot, and started on this release. Beside a laggard they signed other blocks at once, and a saved payment of 777 was gone.

**Cause.** [Rule R10](../rebooted-validators.md) applied only to a record with another boot's mark. Release 0.4.0 leaves no mark, so its records passed for sound.

**Fix.** Where the system names its boots, a record with no mark is unsure, unless it has been written since the machine started. Every command of this release marks the records that it makes.
Nothing can help a snapshot that is started on the program of 0.4.0, so take new snapshots after the upgrade.

**Test.** `TestARecordThatNamesNoBootIsUnsureUnlessItWasWrittenInThisOne`.

**Cost.** After a reboot, a validator's first start on this release waits as later ones would. The test goes by the clock, so one that is set back by more than the outage defeats it.

**A wrong first fix** doubted every record of 0.4.0. A tester (a model) showed that the upgrade of one validator then stopped every ledger, if it and those who were down held over two thirds. Vouching only when `validator restart` takes over
would have missed a stop and a start, and remote signers.
