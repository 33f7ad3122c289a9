# A validator that missed a launch forgot the provider without asking that consumer

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One of four validators was down while `quill` was launched and took a transfer. The others then stopped. `validator moved --forget provider` went ahead there without `--force`, though `quill` had read later blocks.
With the others up, it refuses. `abandon` uses the same guard. The harm takes a quorum that does the same, and was not run.

**Cause.** The guard asks the consumers that the home knows, and [those that the provider's nodes list](replaced-signer-skips-readers.md). If no node answers, only a remote signer refuses.
If the validator runs, its own node answers from its old state, and that empty list counts.

**Tried.** One line made every home refuse when no node gives a list. The stopped validator then refused, but the running one still went ahead, in one run of each. The refusal tells the operator to start the validator, which leads straight to that case. So the change was dropped.

**Fix.** The list counts only once validators with over two thirds of the power have given it, from nodes that have run their logs. A consumer that has made a block was run by over two thirds, so one of those has met it.
This needs no node to have caught up, which a waiting provider's never do. And it asks for nothing that the repair does not need anyway, since the provider cannot go on with fewer.

**Our first version** counted only nodes, and two older tests failed: a network's only validator could no longer give up a block while its own node was held. A home now answers for its own validator, if it has the genesis of every ledger that it has a record for. A remote signer's home never does.

**Cost.** If validators with a third of the power publish no API that the profile knows, `--forget provider` and `abandon provider` take `--force`. The power is that of the profile's checkpoint.

**What it cannot see.** A launch that every one of those validators has missed or lost, as after most were restored from older backups.

**Tests.** `TestAValidatorThatMissedALaunchDoesNotForgetTheProviderWhileNobodyAnswers` and `TestARunningValidatorThatMissedALaunchDoesNotGoByItsOwnListOfConsumers` failed without the fix.
