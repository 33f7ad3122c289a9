# A hard-linked backup from just before a move forked a ledger

Found by an independent tester (a model).

**How it showed.** Two of four stopped homes got a hard-linked backup. They were then copied elsewhere, deleted, and confirmed with `validator moved`. Both were later restored from the backups with no reboot, while a third validator lagged and the fourth was down. A reader got a verified balance of 0 after a payment of 777.

**Cause.** The signer [marks a linked record as a copy](bug-linked-backup-forks.md) when it replaces that file. After a move it never sees that file again, so the backup is the original of a moved home.

**Fix.** [Every start of a supervisor now brings rule R10](every-start-is-doubted.md), so the two wait for the fourth. A first fix went by the file's times of reading and of change.

**Test.** `TestANewProcessDoubtsItsRecordWhateverTheDiskShows` restores a linked backup.

**Cost.** That of the rule.
