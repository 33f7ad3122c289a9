# Sound validators doubted their records because of a clock, a backup or a neighbour

**Found by.** An independent tester (a model), by reading [the seal's design](../sealed-records.md), and shown in tests. Beside one outage, two such doubts stop a ledger of four until an operator comes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The clock is set back to before the seal was made, or the file system's clock is ahead | A link that was written before it was made counts as restored. Not even `validator moved` mended that | The link is made again, and is never dated before its creation |
| A backup of hard links, as by `cp -al`, is read weeks later while the validator is stopped | The record moves to a new file at each start and clean stop, but the seal stayed shared for good. A signer in the backup would also have mended the original's broken seal | A seal with a second name is replaced at the next write |
| Two containers share `/dev/shm`, as the manual suggests, and their volumes are on one disk | Each saw the other's path on the same device with another folder there, and swept the other's memo. So did the host | A memo's claim names the folder that is mounted, and not only its device |

**Cost.** One more `statx` for each write. A deleted home that was a mount of its own, as under systemd's `ReadWritePaths`, keeps its memos until a reboot. So does every home before Linux 5.8.

**Tests.** `TestASealHoldsThoughTheClockHasGoneBack`, `TestAFolderSharesNoSealWithABackupOfHardLinks` and `TestASweepSparesAnotherContainersVolumeOnTheSameDisk` all failed before. The last needs the right to mount.

## What held

Each of these ran on a stopped record on ext4.

| Command | The original is doubted |
| --- | --- |
| `ls -R`, `du`, `df`, `find`, `chmod -R`, `chown -R`, `mv` within the file system | No |
| `cp` with `-a`, `-r` or `-L`; `tar`, also with `-h` and either `--atime-preserve`; `rsync` with `-a`, `-aL` or `-aU --open-noatime`; `cpio -a`; `zip` | Yes |
| A restore over it by `cp -a`, `tar`, `rsync -aU` or `rsync -aI --inplace`; `mv` to another file system and back | Yes |
| `ls -l`, and Python's `os.walk`, which follows each link | Yes, needlessly |
| `cp -al` | Not until the copy is read, or its signer writes |
| A restore by `rsync -aUI --inplace`, which sets both times back on the same link and file | **No.** Only their times of change show it, and `chown` leaves the same |

A home that is renamed while it is stopped can lose its memo to a sweep, and then starts as after a reboot.
