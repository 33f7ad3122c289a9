# A node's status read the ledger's head while a block was being saved

**Found by.** A model that repeated the tests of `internal/node` under the race detector on busy cores. `TestARestartedNodeSavesWhatItHadAccepted` failed 1 run of 100, and `TestTwoSlowQueriesDoNotHoldUpAThird` once. No release had it.

**Cause.** Since [the fix for a locked last block](vote-gives-up-locked-block.md), every status asks whether this program can run the next block. It asked the machine, whose head a worker replaces as it saves a block, without the hold on the engine.

**Fix.** The engine asks about its own head, which changes only under that hold. Taking the machine's lock would have had each status wait for a commit while it holds the engine.

**Test.** `TestAStatusReadsNothingThatTheSavingOfABlockWrites` asks for the status through 15 blocks. Under the race detector it failed 9 runs of 10 before. The first test then passed 200 runs of 200.

**Cost.** None. The fix for the locked block was undone soon after, and this fix and its test went with it.
