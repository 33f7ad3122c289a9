# A validator that missed a launch forgets the provider without asking that consumer

**Open.**

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One of four validators was down while `quill` was launched and took a transfer. The others then stopped. `validator moved --forget provider` went ahead there without `--force`, though `quill` had read later blocks.
With the others up, it refuses. `abandon` uses the same guard. The harm takes a quorum that does the same, and was not run.

**Cause.** The guard asks the consumers that the home knows, and [those that the provider's nodes list](replaced-signer-skips-readers.md). If no node answers, only a remote signer refuses.
If the validator runs, its own node answers from its old state, and that empty list counts.

**Tried.** One line made every home refuse when no node gives a list. The stopped validator then refused, but the running one still went ahead, in one run of each. The refusal tells the operator to start the validator, which leads straight to that case. So the change was dropped.

**Not tried.** Count a list only from a node that has caught up, or from enough of the power. `--forget` is for a provider that waits, whose nodes may never count as caught up. That rule would need exceptions, as for founders without a block, and there was no time to test them.

**Until then.** Before you give up the provider's blocks, ask the other operators whether a consumer was launched that `validator status` does not list.

**Test.** `TestAValidatorThatMissedALaunchDoesNotForgetTheProviderWhileNobodyAnswers` is expected to fail. It covers the stopped validator only, so a fix needs a test of the running one too.
