# A standby's takeover waits for a large state's checkpoint

Known since [nodes keep large states in pages](../paged-nodes.md). A model confirmed it in the keeper's harness, and did not time it on real processes. **Open,** and no fix was tried.

**How it shows.** A standby whose state lies on disk gets the shift while it writes a checkpoint. It signs only once that is written and flushed. Under load a checkpoint comes about twice a minute,
and on a slow disk it may take longer than the 5 s that a takeover is allowed. Nothing is lost.

**Cause.** A change of shift ends one engine and starts another on the same state, after all the first one's jobs have ended. A snapshot is interrupted for that, and a checkpoint is not.

**What a fix takes.** By reading, a checkpoint that fails stops the engine, so that today none can be dropped and tried again. The next engine would have to inherit the one that is being written, or the changes that it was to save.

**Test.** `TestAChangeOfShiftWaitsForNoCheckpoint` is expected to fail. It shows that the checkpoint is still written and flushed after the interruption, and not how long that takes.
