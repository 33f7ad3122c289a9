# Backups made with hard links forked a ledger

Found by an independent tester (a model).

**How it showed.** Two of four homes were restored from backups made with `cp -al`, while a third validator lagged and the fourth was down. Saved blocks were replaced within seconds. Another tester showed the same with the homes of remote signers.

**Cause.** The signer makes a new file at each start. The link kept the old one, with the inode and time of creation by which [a record knows that it is no copy](../signer-knows-a-copy.md).

**Fix.** Before the signer replaces a file that has a second name, it writes a record there that names no file. That reaches every link, and makes each an ordinary copy. Doing so after the rename would leave a sound backup if the signer crashed in between.

Two other holes were closed with it:

- On a file system without extended attributes, a plain `cp` within 5 s of the backup's last vote went unnoticed. There the signer now makes a new file for each write. Taking every crash for a copy was not chosen, since a power cut would then need operators.
- Rolled-back disks are met by [rule R10](../rebooted-validators.md).

**Tests.** `TestAHardLinkedBackupIsACopyOnceTheOriginalHasRunOn` and `TestWithoutLabelsARecordThatWasCopiedOverAtOnceKnowsIt`. The second uses the disk in memory; no real file system without attributes was tried.

**Cost.** A crash between the mark and the rename makes a linked home wait under R4. Without extended attributes, each vote flushes the folder twice as well.

**What is left.** A link that release 0.4.0 has already left behind has no mark. A file system that has neither attributes nor times of creation may give a new file an old one's inode.
