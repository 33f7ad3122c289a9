# `validator moved` ended an operator's hold that came while it ran

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `validator hold` succeeded while `validator moved` was paused amid its change. When that command finished, the node ran again. `abandon` shares the code.

**Cause.** The command ended its [brief hold](killed-command-leaves-hold.md) with an ordinary release, which ends any hold.

**Fix.** Its release is marked as brief too. Such a release ends only a brief hold, and leaves the holds' files alone. Merely hanging up would not wait for the node's start.

**Cost.** None. A supervisor of 0.4.0 knows one kind of hold, so it still ends either.

**Test.** `TestABriefReleaseEndsOnlyABriefHold` failed without the fix. The tester's script passed with it.
