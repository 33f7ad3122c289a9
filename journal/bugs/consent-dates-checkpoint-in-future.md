# A consent to resume dated the home's checkpoint in the future

Found by an independent tester (a model), whose client then verified a forked receipt. The report was lost but for its name and a hint, so it was found again by reading.
It was a regression of [letting a consent renew the checkpoint](standstill-strands-wiped-validator.md), and was never released.

**How it showed.** A node ran with its clock a year ahead, and refused to start. Its operator consented, as it advised. The home's checkpoint was then dated a year ahead, and another home joined from its file.
The forked receipt was not shown again.

**Cause.** The node wrote its own clock's time into `profile.json`, where a date only ever grows. Neither a right clock, nor a newer file, nor the network's own blocks could take it back.
The same held for a consent that was given in error. And one that was ahead of the clock counted as given now, at every start.

**Fix.** The consent's checkpoint stays in `standstill.json`. This host's nodes and `network export` use it, and commands never verify by it.

| Hole | Now |
| --- | --- |
| The consent is ahead of the clock | It counts for nothing and is deleted, and a node that rests on it stops |
| It was given in error | `network join` withdraws it, and another consent replaces it |
| A file is exported while the clock is wrong | `network join` refuses a file that is dated over a minute ahead |
| The node restarts | The consent keeps its one date, so it ends `trust_for` after that |

**Tests.** `TestAConsentThatIsAheadOfTheClockCountsForNothing`, `TestAConsentFromAFastClockDoesNotWaitForItsTime` and `TestAHostThatHasConsentedExportsAFileForThoseWhoCannot`.
The last had pinned the renewal of the stored profile, and now demands that only a block renews it.

**Cost.** On a host that has consented, commands that read a ledger wait for the provider's next block. Until then its supervisor looks every second. A machine whose clock is over a minute slow cannot join from a fresh file.

**What is left.** A date from a fast clock cannot be told from a true one once it has passed. That takes a consent or a file which nothing reads in between.
