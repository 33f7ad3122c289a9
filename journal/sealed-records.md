# A seal shows a copy, and what cannot be watched is doubted

## The problem

The original of a moved home knew itself by [its record's time of reading](originals-and-rollbacks.md). A tester (a model) [forked a ledger with a plain `cp -a` on XFS](bugs/reflink-original-forks.md), which clones a file and never reads it.
The same tester [turned rule R10 off by hiding the boot id](bugs/hidden-boot-id-skips-wait.md). Both are one kind of fault: a check that could not be made passed.

[Doubting every start](every-start-is-doubted.md) cures the kind, but then two crashes beside one outage stop a sound ledger on every machine. So we looked for a check that can be made almost everywhere, and doubt only where it cannot.

## The seal

A symbolic link lies beside the record. Before each write the signer sets the link's time of reading to the epoch. A program can copy a link only by `readlink` or by following it. Both set that time, neither takes `O_NOATIME`, and a link has no blocks to clone.
A restore can set the times back, but only on a new link, whose time of creation is then after its time of writing.

| Other option, by reasoning | Why not |
| --- | --- |
| Ask whether the record shares its blocks (`FIEMAP`) | The copy replaces its record at `validator moved`, and nothing is shared after that |
| Doubt every start on a file system that can clone | XFS is the default of several distributions, whose sound ledgers would wait |
| The folder's own time of reading | `du`, `find`, `chown -R` and the signer itself all list the folder |
| A memo for each key, in place of each folder | It misses a clone that is carried on to another machine |

The seal replaces two guesses, which are deleted: that a resting record was written over a second after its file was made, and that a record's owner or links had changed after a kill.
The record's own time of reading stays, for a copy of plain files only, as by `find -type f`.

## Every check, and what it does when it cannot be made

| Check | Before | Now |
| --- | --- | --- |
| The boot id is hidden | Every boot had the same name | The supervisor or signer refuses to start. On macOS it comes from `kern.bootsessionuuid`, which was compiled and not run |
| A record names no boot, as 0.4.0 left it | A guess from `/proc/uptime` | Doubt. The guess is deleted |
| The file system keeps no times of reading, or no links | No copy was ever noticed | Another process doubts the record. A trial link finds this out, since mount options are not the only cause |
| There is no memo: a new container, no `/dev/shm`, or no times of creation | No rollback was noticed | Another process doubts the record |
| The provider's record or folder cannot be read as a consumer begins | The consumer began sure | Doubt |
| A mark that a consumer has run cannot be looked up | It had not run | It may have |
| The folder takes no label | A new file for each write | The same |

"Another process" is told by an empty file that names the run which last opened the record. So a node's crash costs nothing, even where nothing can watch. A planned restart hands the name on in the environment.
`init`, `moved` and `--forget` replace the file with one that any run accepts, so an operator's word holds for the next run. Release 0.5.0 left no such file, and its record is [trusted if its memo is there](bugs/unwatched-record-is-trusted.md).

## What it costs

- Nothing on Linux with `relatime` and a lasting `/dev/shm`, but that `ls -l` in a stopped validator's `signed/` now counts as a copy. A `chown` after a kill no longer does.
- On `noatime`, in a new container and on macOS, a supervisor's start counts as a reboot. If validators with over two thirds of the power start so or stay down, and one does stay down, the rest wait for it or for `validator moved`. If all return, they wait 4 s.
  [No rule avoids both that and the fork](every-start-is-doubted.md#why-no-rule-does-both). We did not refuse such a start, because that would stop those validators at the upgrade.
- Three system calls for each write of a record, and no flush. Their time was not measured.

## What can still fork

- A copy through a read-only mount, or of the whole device, of a home whose own mount does keep times. [That stays open](bugs/unread-original-forks.md).
- A copy that leaves the link out and also hides its reading of the files. So does a restore of plain files over the original of such a copy.
- A restore over the original that sets the times back on the same link and file, as `rsync --atimes --inplace --ignore-times` does.
- A copy that hid its reading under 0.5.0, which left no seal.
- Where nothing can watch: a copy or a rollback while the same supervisor holds its nodes, or between an operator's word and the next start.

## Memos of deleted homes

Each home left a memo in `/dev/shm` for each ledger, until the next reboot, and tests left them by the thousand. A second link now names the memo's folder and [its mount](bugs/sound-seal-looks-broken.md). A supervisor or signer that starts removes the memos whose folders are gone, and so do the tests as they end.
It spares a folder on a mount that it does not see, as in another container. This became safe only with the rule above: a memo that is removed by mistake brings doubt, where it used to turn a check off. Memos that 0.5.0 left for deleted homes name no folder, and stay until a reboot.

A memo is now replaced by a rename. It used to be removed and made again, and a kill between the two would now bring doubt.
