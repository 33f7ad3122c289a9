# A follower never renewed its home's checkpoint or trust

Found by an independent tester (a model). The report was lost but for its name and a hint, so it was found again by reading.

**How it showed.** Two followers joined with a `trust_for` of 10 s. The network voted for 21 days, and was later paused for 14 s. Both exited, and their home still had the checkpoint of its join.

**Cause.** [Trust grew](trust-never-grows.md) only in a supervisor and at the end of a command, and `node run` is neither. A node also keeps the trust of its start, and no supervisor starts a follower again.

**Fix.** `node run` renews the profile at a supervisor's pace. If its node's trust ends and the home has a better profile by then, it starts the node again on the same port.
[Handing the new profile to the running node](unseated-validator-outlives-trust.md) would leave the engine with its old checkpoint.

**Test.** `TestAFollowerRenewsItsProfileAndGoesOnByTheNewOne` failed without the fix.

**Cost.** Two queries every ten minutes. The API is closed during such a start. A consumer's follower renews only while it reaches one of the provider's URLs.
