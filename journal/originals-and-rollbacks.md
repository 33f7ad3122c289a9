# What an old home can still go by when its machine has not rebooted

[A seal](sealed-records.md) has since replaced most of the first trace, and a missing memo now brings doubt.

## The problem

[Rule R10](rebooted-validators.md) needs a reboot, and [R9](forgotten-votes.md) a witness. The original of a moved home has neither, and nor has a file system that was rolled back on a running machine. Both look like a plain restart.

## Two traces

**A copy reads its original.** Linux notes the first read of a file after each write, even under `relatime`. So a record that was read after its last write may have been copied, and comes under R10.
So does one whose links, owner or mode have changed. Harbor's own commands read it with `O_NOATIME`.

Both signs were rejected before, because a backup leaves them too. But the only verdict then was "a copy", which needs an operator if it hits most validators. R10 needs none if all return, or if a third is untouched.
A backup of a running home costs nothing, since the next vote is a later write.

**Memory outlasts a rollback.** After each write the signer names it in a symbolic link in `/dev/shm`, its *memo*, before it signs. A record that is behind its memo is a copy.
A record that equals it is the newest, whatever has happened to the file's times, which also [excuses a `chown` after a kill](bugs/new-group-after-kill-stops-network.md). Without a memo, all is as before.

| Other option, by reasoning | Why not |
| --- | --- |
| R10 at every start of a supervisor | It would cover all that is left but a snapshot with memory. But two crashes among four would then stop a ledger while one validator is down, and surviving that is a promise |
| R10 once a record has rested for some minutes | A move and its undoing can be quicker than any limit |
| The mount's id in place of the boot's | Each start of a container has a new one, and `zfs rollback` keeps it |
| The kernel's keyring for the memo | Containers usually forbid it, and a user gets 200 keys |
| The memo goes by the folder's path | Containers give different homes one path |

## Wrong guesses

- We first compared a resting file's time of change with the signer's clock. The simulator's disk has another clock, as a file server may, and `validator moved` then never ended the wait. Both times now come from the disk.
- A devnet confirms a move by itself if all its homes are copies. With the new doubt, two restored homes beside two that were merely backed up would have passed for that. It now counts only real copies, which also goes for a reboot.

## What it costs

- If validators with over two thirds of the power are copied while stopped, or stay down, and one does stay down, the others wait for it or for `validator moved`. If all return, they wait 4 s.
- Two more system calls for each write of a record, and no flush. Their time was not measured.
- One link in `/dev/shm` for each ledger, until the next reboot. The systemd units no longer set `RemoveIPC`, which would delete it at each stop.

[Some old homes still leave no trace](bugs/old-home-without-reboot-forks.md).

## The signer's own reading

Once a consumer's first record took over any doubt of the provider's, every new devnet began its consumers in doubt. The provider's signer had read its record and not yet written it, and the consumer's took that for a copy.
Four process tests with a short lease failed, since it ran out during the wait. The signer now reads its own record without leaving a trace.
