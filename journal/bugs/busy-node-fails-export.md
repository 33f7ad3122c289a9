# An export failed because the only node with the state was busy

Found by the project's own checks, on a machine that was faster and idler than any that they had run on.

**How it showed.** `TestNoValidatorApprovesASuccessorOfALedgerThatIsNotClosed` runs five `consumer approve` commands at once against a retired ledger with one node up. A node sends two exports at a time. One command was told "this node runs at most 2 such calls at once; try again", gave up, and advised its operator to start a node or to pass `--force`. On slower machines the commands had never overlapped. Validators do approve a successor at about the same time, so users would have met it.

**Cause.** Every other call of the client asks a busy node again until its patience ends. Transfers of files have a loop of their own, which asked each node once.

**Fix.** When a download has no node left and one of them was busy, it asks again, with the same pause and patience as any call. That covers `Export` and `GetFirstState`. An upload is left as it was: there `resource_exhausted` usually means that the node has no room for the launch, and `consumer launch` already tries again for as long as it may wait.

Raising the node's limit, or running the test's commands in turn, would have hidden the fault. The test is unchanged.

**Cost.** An export from nodes that are all short of disk fails after 10 s, where it failed at once.

**Long exports.** Behind two exports that took minutes, a third still failed. It now waits for up to an hour, while a consumer's node says that it is at its limit of calls. A node that lies can hold an export that long, if no other can serve it. `TestAnExportWaitsBehindLongOnesButNotForEver` shows it with a simulated clock. It was not tried on real processes.

**Test.** `TestADownloadWaitsItsTurnAtABusyNodeForAsLongAsAnyCall`, which failed before the fix.
