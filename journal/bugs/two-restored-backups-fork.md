# Two restored backups among four validators can fork a ledger

**Closed** by [the signer](../signer.md), whose record [knows when it is a copy](../signer-knows-a-copy.md). A whole disk that is rolled back remains a limit.

This is what remains of [two lost disks](gap-two-lost-disks-fork.md), and it is open. The tester (a model) who showed that bug named this case too.

**How it shows.** One validator is behind, one is down, and two start from backups that are as old as the first. The three agree on where the ledger stands, and certify new blocks in place of saved ones.
A quorum of an old set, restored or with its whole homes lost, can mislead one of its members in the same way, while that set is liable.

**Why there is no fix.** The three see exactly what they would after a power cut at the time of the backups, and then they must go on without the fourth.
A marker in the home tells a node of an empty data folder, but a backup holds its own markers.

**What to do.** Restore under a third of the power at a time, or empty `data/` after the restore, so that [rule R4](../lost-disks.md) applies.

**Test.** `TestTwoRestoredBackupsOfFourWaitForTheValidatorThatHasTheBlocks` is expected to fail.
