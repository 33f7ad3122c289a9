# A healthy validator said, once a block, that it did not sign

**Found by.** A run of `cmd/harbor` on a busy machine. `TestALoneValidatorIsReadyForSystemdIsAdvisedAndRestartsOnlyOnceItHasCaughtUp` failed once: `validator restart` succeeded, and printed a status without `"ready":true`.

**How it showed.** That run's output was not kept, and the test did not fail again. So the cause below is a real fault that gives this symptom, and is not proven to be what that run met.
Two networks of two validators were asked for one node's status every few milliseconds, on busy cores:

| | Before | After |
| --- | --- | --- |
| Answers with `signing` false in 30 s of steady blocks | 1 of 9,204 | 0 of 7,158 |
| Blocks during whose saving it was seen false, in three replays of the test's steps | 3 of 22 | 0 of 22 |

**Cause.** The status took `signing` from the rule for casting a vote, which is false while the disk is past the node's position or peers are a height ahead.
The first holds at every block, from the moment that the worker has written it until the engine hears of that. The second holds if a peer speaks of the next height meanwhile. Load lengthens both.

The restart waits for one good report and then fetches the status that it prints, which could fall into that moment. So could `harbor_signing`, and the look that a restart takes at a node before it stops it.
A node that seemed not to be at work then was not waited for before the next ledger's node was stopped.

**Fix.** A validator that is saving a block to which it has committed counts as signing, until over a third of the power is past the next block too. A twin, a retirement or a failure ends that at once. The rule for casting a vote is unchanged.

**Wrong guess.** That the supervisor did not yet know the live ledgers. The restart already waits for that.

**What stays.** When a ledger has stood still for a restarted validator, rule R1 clears it for one round, and at the next height it may not sign until round 1. The replays show `signing` false for about 20 ms there, which is true.
In them the restart always ended later. A node that takes over a second to answer also counts as not ready.

**Test.** `TestAValidatorSaysThatItSignsWhileItSavesABlock` and `TestAValidatorThatSavesABlockSignsUntilPeersHaveFinishedTheNextToo` in `internal/engine` ask at that very moment, and fail every time without the fix. The test that failed is unchanged.

**Cost.** None. Only the status reads the new rule.
