# A confined node could erase the log, and write to local sockets

**Found by.** An independent tester (a model).

**How it showed.** `ftruncate(2, 0)` emptied the validator's log file. One end of a pair of datagram sockets reached a socket in the closed home.

**Cause.** The node held the log's own descriptor, and the filter looked at `socket` but not at `socketpair`.

**Fix.** The node [writes to a pipe](confined-node-reads-terminal.md). The filter allows only pairs for streams. Refusing just `SOCK_DGRAM` would not do, since Linux takes `SOCK_RAW` for the same.

**Tests.** `TestAConfinedNodeReachesTheLogOnlyThroughAPipe`, and the pairs in `TestAConfinedProgramReachesOnlyWhatItsPolicyNames`.

**Cost.** None beyond the pipe. A node can still add any line to the log.
