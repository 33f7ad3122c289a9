# A native handler that is slow each time could pass its trial

Found by CI, where `TestAHandlerMaySetItselfUpOnFirstUseButNotBeSlowEachTime/slow` failed once on a busy machine with 32 cores. Release 0.4.0 tried no transaction.

**How it showed.** A handler that always takes 1.5 s of processor time was accepted after 2.12 s. The limit is 1 s.

**Cause.** The limit is in processor time, but the watcher first looked after a second of wall time, and never when the handler returned.
The test's handler keeps about 1.4 threads busy, so each trial took 1.1 s, and the watcher had 0.1 s to spare. A late timer or one more thread let it pass.

**Fix.** The child also reads its processor time when the handler returns. The timer now only ends a trial early.

| Handler, on four cores | Before | After |
| --- | --- | --- |
| The test's own | Refused in 15 of 15 runs, so the failure did not repeat | Refused |
| The same with one more busy thread | Accepted in 4 of 4 | Refused in 4 of 4 |

**Test.** `TestARehearsalThatEndsBeforeItsWatcherLooksIsJudgedAllTheSame` moves an injected clock, and fails without the fix. The test that failed in CI is unchanged.

**Cost.** One more system call for each trial.

**The same mistake elsewhere,** found by reading. The child asked for overtime after 3 s by its own clock, and the node killed it after 4 s by another.
If both happened at once, an honest transaction was refused as a runaway. And with under a quarter of a core, a slow handler was always killed before its verdict.
Now the child counts only processor time, and the node alone counts wall time, with a deadline on the pipes in place of the kill.
Within the minute of an overtime, a sender is refused only once the child has reported a second of processor time, or 5 s without a read. `TestAChildThatGetsNoProcessorBlamesNoTransaction` freezes a child to show that.
The cost is that the log has no stack for a handler that only waits, and one that waits over 3 s each time is always told to send again.
