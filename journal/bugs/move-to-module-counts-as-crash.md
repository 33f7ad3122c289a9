# A node's restart at a move to a module counted as a crash

**Found by.** An independent tester (a model), on real processes.

**How it showed.** When a ledger moved from a built-in application to a module, every validator logged "the node is down", and its status counted a crash.

**Cause.** A node that is not confined ends before it loads a module, so as to start again in confinement. The supervisor took every end that it had not ordered for a crash.

**Fix.** The node says why it ends, and the supervisor starts it again at once. It takes that word only from a node that was not confined and now will be, so a hostile node cannot use it to escape the delay after a crash.

**What stays.** As it ends, the node may still log that the leader's block is invalid, with the move as the cause.

**Test.** `TestALedgerOfModulesLivesOnWithoutItsBuilder` now counts the crashes, and failed without the fix.
