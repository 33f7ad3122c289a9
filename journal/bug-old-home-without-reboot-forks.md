# An old home forked a ledger if its machine had not rebooted

Found by reading, and shown on real processes by independent testers (models). **This bug is partly open.**

**How it showed.** Two homes of four were moved. Their originals were started later, beside a laggard, while the only validator with the newest blocks was down. Saved blocks were replaced.

**Cause.** Nothing that the signer looked at told such a start from a restart.

**Fix.** The signer [doubts its record at every start of its process](every-start-is-doubted.md), and [keeps a memo outside the file system](originals-and-rollbacks.md). A first fix went by times of reading, and [missed ordinary copies](bug-unread-original-forks.md).

**What is still open.** Without a reboot, three starts are spared the doubt.

| Case | Why it is spared |
| --- | --- |
| The validator makes a quorum with one other that the ledger can do without | The rest are under a third. Each of its restarts would need an operator while that one is down |
| A node restarts under a supervisor or signer that kept running, as after `validator hold` | Crashes of nodes are common, and must not stop a ledger. Doubting after a hold alone was not tried |
| The first start after `validator init` or `validator moved` | It is the operator's word, and a network must be able to start without one of its founders |

The times of reading had caught a plain `cp -a` in these cases, and no longer do.

**What has no fix.** A snapshot that includes the machine's memory resumes a running signer. Compare it with a machine that was only frozen for that long: memory, disk, boot and clock are the same in both, and so are the
answers of all who hold no later block. In the second story a ledger with one validator down must go on, so it forks in the first. Only [a signer elsewhere](../docs/several-machines.md) avoids that.

**Tests.** `TestANewProcessDoubtsItsRecordWhateverTheDiskShows` and `TestAFileSystemThatIsRolledBackWithoutARebootIsACopy`.
`TestTheOriginalOfALargeValidatorsHomeIsDoubted`, `TestTheOriginalOfAHomeThatWasCopiedUnderItsSupervisorIsDoubted` and `TestTheOriginalOfAHomeThatWasCopiedBeforeItsFirstStartIsDoubted` are expected to fail.
