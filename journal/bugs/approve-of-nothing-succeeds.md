# Approving a takeover before its launch succeeded, and approved nothing

**Found by.** An independent tester (a model), who read the code behind the promises and then tried it on real processes.

**How it showed.** An operator ran `consumer approve quill --takes-over quill` before the successor was entered. It exited with 0, and the takeover then waited for that approval.

**Cause.** The name still meant the retired ledger. The command skipped its checks for any ledger that was not launching, and the provider ignores a late approval on purpose.

**Fix.** The command refuses a ledger that is retiring or retired. A late approval of a running one still succeeds, since a quorum may be reached a moment earlier.

**Test.** `TestARefusedRunOfAFinishedBatchLeavesItsPathFree` has a takeover, and now tries the approval too early.

**Cost.** None.
