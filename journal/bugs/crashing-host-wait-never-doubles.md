# A host that kept crashing got its shift back after 10 s each time

Found by an independent tester (a model), on real processes.

**How it showed.** A first host was killed on shift three times in a row, and waited 10, 10 and 10 s.

**Cause.** Lost shifts were counted for each connection, and one that ended by hanging up was not counted.

**Fix.** The roster counts them by the host's name, also when the holder leaves. A shift of about five minutes clears the count, so that planned restarts do not add up. The waits were then 11, 20 and 41 s.

**Test.** `TestAPrimaryThatKeepsCrashingWaitsTwiceAsLongUntilItHasWorkedSteadily`.

**Cost and limits.** Planned restarts within five minutes of each other lengthen the wait too. The standby signs meanwhile.
