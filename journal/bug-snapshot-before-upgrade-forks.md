# A snapshot from just before the upgrade forked a ledger

Found by an independent tester (a model).

**How it showed.** Two of four disks were snapshotted under 0.4.0, rolled back with a reboot, and started on this release. Beside a laggard they signed other blocks at once, and a saved payment of 777 was gone.

**Cause.** [Rule R10](rebooted-validators.md) applied only to a record with another boot's mark. Release 0.4.0 leaves no mark, so its records passed for sound.

**Fix.** Where the system names its boots, a record with no mark is unsure. Every command of this release marks the records that it makes.
Nothing can help a snapshot that is started on the program of 0.4.0, so take new snapshots after the upgrade.

**Test.** `TestARecordThatNamesNoBootIsUnsure`.

**Cost.** A validator's first start on this release is like one after a reboot. Running peers end that wait at once. If over two thirds of the power upgrade together or are down, they wait 4 s, and for any validator that is down, or for `validator moved`.
