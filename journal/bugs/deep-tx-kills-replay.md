# A deep recursion that validators saved killed every node that replayed it

An independent tester (a model) found it, while checking [the quarantine](recursive-handler-kills-nodes.md).

**How it showed.** A handler recursed as deep as its sender chose, and ended. A search of a few transactions found the largest depth that was still saved, 3,568 bytes short of 512 MiB.
After a restart all four nodes died at every start, 9 times each in 45 s, and never passed the block before.

**Cause.** A vote and a replay had the same limit on the stack, and a replay has a few more calls beneath the handler. A node built by another compiler, or for another processor, could differ by far more.

**Fix.** On a builder's ledger, `Machine.Execute` lifts the process's limit to Go's ceiling while it runs a certified block. That allows 1 GiB, against a vote's 512 MiB, so it also serves a ledger that already holds such a block.
The block runs on a goroutine of its own. Go checks the limit only when a stack grows, so a stack that had grown would otherwise lend the larger limit to the next vote.

**Not chosen.** A ballast under votes would cover the extra calls, but neither frames that are all a tenth larger nor a block that is already saved. A lower limit for votes would let shallower recursions kill nodes.

**Test.** `TestACertifiedBlockHasMoreStackThanAVote` fails without the lifted limit, and without the goroutine.

**Cost.** One goroutine for each certified block that the node has not already run. Replaying the deepest takes 1.5 GiB of memory while the stack is copied.

**Limits.** The limit is the whole process's, so a `Check` at entry also has the larger stack while a replay lasts. Older programs still die on such a block.
