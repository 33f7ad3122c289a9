# A home that was moved without a trace forks a ledger

Found by an independent tester (a model). **This bug is partly open.**

**How it showed.** Two of four stopped homes were moved and ran on. Their originals were later started beside a laggard, while the fourth was down. A verified balance was 0 after a saved payment of 777.
The move was made by restic, through a read-only mount, or by `tar --atime-preserve=system`. A plain `cp -a` forked too if a backup was later put over the original.

**Cause.** The signer noticed a copy by its record's time of reading. Linux keeps none for the first three, and the restore wiped it.

**The attempt.** [Doubting the record at every start](../every-start-is-doubted.md) made the originals wait after the read-only mount, `tar` and the restore. It also stopped a ledger after two crashes beside one outage, so it was taken out.
That entry shows why no rule avoids both.

**What was mended.** A plain restore over the original writes a resting record long after its file was made, which the signer never does. That now brings the same wait as a reading.
Our first version allowed 5 s, and the script still forked, since it moves the homes and undoes that in less. The limit is now the second that a write already had to begin in. With `--overwrite`, the script then waited in three runs of three.
A restore that also sets the times back looks just like a `chmod`, which [must not bring a wait](sound-homes-wait.md).

**Later.** [A seal](../sealed-records.md) replaced that guess. It also shows `tar`, a backup program that reads links, and a restore that sets the times back. The read-only mount and a copy of the device remain.

**Tests.** `TestAnOriginalThatABackupHasOverwrittenIsUnsure`. `bugs/run unread-original-forks` is expected to fail.
