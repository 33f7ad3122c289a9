# A hard-linked backup from just before a move can fork a ledger

Found by an independent tester (a model).

**This bug is open.**

**How it showed.** Two of four stopped homes got a hard-linked backup. They were then copied elsewhere, deleted, and confirmed with `validator moved`. Both were later restored from the backups with no reboot, while a third validator lagged and the fourth was down. A reader got a verified balance of 0 after a payment of 777.

**Cause.** The signer [marks a linked record as a copy](bug-linked-backup-forks.md) when it replaces that file. After a move it never sees that file again, so the backup is the original of a moved home.

**Options.** These were reasoned through, and none was built.

- `moved` runs on the copy, and cannot find the original's links.
- Once the original's name is deleted, the backup has one link, like any sound record.
- Linking changes the file's time of change, but so do `chown` and `chmod`. Taking that for a restore would stop a lone validator after each change of owner.
- Applying [rule R10](rebooted-validators.md) at every start would cover it. But two restarts of four would then stop a ledger while one validator is down.

**Way round.** Delete `signed/` before starting such a backup.

**Open.** `bugs/run linked-backup-before-move-forks` shows it, and is expected to fail.
