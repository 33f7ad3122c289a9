# A hard-linked backup from just before a move forked a ledger

Found by an independent tester (a model).

**How it showed.** Two of four stopped homes got a hard-linked backup. They were then copied elsewhere, deleted, and confirmed with `validator moved`. Both were later restored from the backups with no reboot, while a third validator lagged and the fourth was down. A reader got a verified balance of 0 after a payment of 777.

**Cause.** The signer [marks a linked record as a copy](linked-backup-forks.md) when it replaces that file. After a move it never sees that file again, so the backup is the original of a moved home.

**Fix.** The move reads that file, and linking or deleting a name changes it. [Either now brings rule R10](../originals-and-rollbacks.md), so the two wait for the fourth.
We had first rejected the time of change, since a `chown` would stop a lone validator. Under R10 it costs that one 4 s.

**Tests.** `TestALinkedBackupFromBeforeAMoveIsUnsure`, and `TestARecordAtRestThatHasBeenChangedIsUnsure` for disks that keep no times of reading. There, only a change over 5 s after the stop shows.

**Cost.** Validators that are all backed up while stopped need each other, or `validator moved`, at their next start.
