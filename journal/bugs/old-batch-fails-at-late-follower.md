# An old batch fails at a follower that started after its blocks were pruned

**This is open.** An independent tester (a model) found it. A finished batch, run again with that `--node`, ends with "this node has not fetched block 4 yet". No peer has the block, so that never changes.
The run fails safely, and works without `--node`. By reading, release 0.4.0 lacks the bug, since it checks no noted block.

**Cause.** A run [checks each noted block](batch-calls-void-row-paid.md), and turns to the header only if a node says that it has pruned the block. This node cannot know that nobody has it.

**What we tried.** We let the header decide whenever the block cannot be read and the note has its time. That passed a test whose node hid only the block. On real processes the run failed as before, since such a follower's `GetHeader` refuses that height too. We took the change back.
Trusting the note on that refusal would call a void row paid on one node's word. A fix must get the header another way, such as from other nodes than `--node`.

**Test.** `TestAnOldBatchRunsAgainAtANodeThatNeverHadItsBlock`, in `internal/host/payouts`, is expected to fail.
