# A killed `validator moved` or `abandon` left its node held

**Found by.** An independent tester (a model), by reading. A developer (a model) then showed it on real processes.

**How it showed.** The command was killed just after it had stopped the provider's node. The node stayed down, and `run/held/0` would have kept it down through a reboot.

**Cause.** These commands hold a node while they change its record, and used the operator's hold, which [outlasts the supervisor](restart-starts-held-nodes.md).

**Fix.** They ask for a brief hold. It leaves no file, and the supervisor ends it when the command's connection closes. An operator's hold before or during it stays if the command dies. The record's folder is locked, so a node that starts early cannot share it.
Leaving out the file alone would have kept the node down until the next restart, as 0.4.0 did. A timer would have had to guess how slow a disk may be.

**Cost.** One connection stays open during the change.

**Test.** `TestABriefHoldEndsWithItsCallerAndLeavesAnOperatorsAlone` failed without the fix. On real processes, the node ran again within 2 s of the kill.
