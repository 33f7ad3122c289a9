# An old home forked a ledger if its machine had not rebooted

Found by reading, and shown on real processes by independent testers (models). **This bug is partly open.**

**How it showed.** Two homes of four were moved. Their originals were started later, beside a laggard, while the only validator with the newest blocks was down. Saved blocks were replaced.

**Cause.** Nothing that the signer looked at told such a start from a restart.

**Fix.** The signer now [notices that its record was read, and keeps a memo outside the file system](../originals-and-rollbacks.md).

**Later.** [A seal, and doubt where nothing can watch](../sealed-records.md), closed most of what left neither trace: a reflink, a `noatime` mount, and a rollback under a new container.
A copy through a read-only mount or of the block device [is still open](unread-original-forks.md).

**What has no fix.** A snapshot that includes the machine's memory resumes a running signer. Compare it with a machine that was only frozen for that long: memory, disk, boot and clock are the same in both, and so are the
answers of all who hold no later block. In the second story a ledger with one validator down must go on, so it forks in the first. Only [a signer elsewhere](../../docs/several-machines.md) avoids that.

**Tests.** `TestTheOriginalOfACopiedRecordIsUnsure` uses the real disk. `TestAFileSystemThatIsRolledBackWithoutARebootIsACopy` uses a disk in memory with a real memo; no real file system was rolled back.
`TestAnotherProcessDoubtsARecordThatNothingHasWatched` covers a new container. On real processes, the originals of two moved homes now wait for the fourth validator.
