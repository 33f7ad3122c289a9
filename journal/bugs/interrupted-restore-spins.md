# A restore that was restarted late began again without end

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** Killed with 620 of 700 MiB fetched, on a disk of 125 MB/s, a node rewrote and checked its download every ten seconds and kept no further chunk.

**Cause.** It replayed the whole file in one call, after noting the time of its last progress. That took over the five seconds after which a restore counts as stuck.

**Fix.** The file is replayed 16 chunks to a call, each call counts as progress, and nothing is rewritten. The gathered chunks outlast a restore that is given up, and each time the same download is given up its patience doubles, up to a minute. A download that blocks have overtaken, or that a level node finds from an earlier run, is deleted.

**Test.** `TestARestoreThatIsRestartedLateFetchesOnlyTheRest`, `TestChunksOutlastAnOutageWithoutBeingReadAgain` and `TestADownloadThatIsNoLongerNeededIsDeleted`.

**Cost.** A stalled download stays in memory until the head passes it or another snapshot is chosen.
