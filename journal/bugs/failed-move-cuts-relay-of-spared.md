# A failed move cut the relay of the nodes that it spared

**Found by.** An independent tester (a model), while testing restarts. Its report was lost, and only the bug's name remained, so it was found again by reading.

**How it showed.** A validator changed `api_listen`, and quill's new port was taken. `validator restart` stopped there, and left tessel's node running on its old port. With no other relay up, tessel halted.
`validator status` also gave the new URL for it.

**Cause.** A spared node kept its old setup, but the supervisor looked for every node where the newest configuration said. A later restart of that node alone did not move the relay either.

**Fix.** The relay, the reader of the provider, the keeper of last states and the status all go by each node's own setup. The relay starts afresh whenever a node's URL changes, and no longer once at the end of a restart.

**Test.** `TestAMoveThatFailsStillRelaysForTheNodesThatItSpared`, which waited in vain for tessel's update before the fix.

**Cost.** A move of the API restarts the relay once for each ledger.

**The commands too.** `consumer approve` and `consumer export` read `validator.toml` themselves, so they looked for a spared node at its new port, and went by the home's copy instead.
They now ask the supervisor where the node runs, and go by the file only if it does not answer or the node is down.
`TestAnApproverAsksItsNodeWhereThatRuns` was expected to fail, and passes. It changes the port without a restart, which leaves the node as a spared one is.
