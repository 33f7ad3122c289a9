# No node could fetch a snapshot of over 1 GiB

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** A new follower of a ledger with a snapshot of 1,094 MiB fetched 1 GiB and exited, at every start. The provider's default limit is 8 GiB.

**Cause.** The chunks went to a `disk.Journal`, which is read whole and so is limited to 1 GiB, and any error there stopped the node. Nothing tied a state's limit to the sizes that a node can handle.

**Fix.** The download has a plain file without a limit, read back 16 chunks at a time. It is a cache: on any error the node deletes it and goes on. Reading for the same mistake found six more ceilings:

| Ceiling | Was | Is |
| --- | --- | --- |
| A manifest | 2 MiB, which is 2.5 GiB of state with the longest keys | 13 MiB, enough for all 65,537 chunks |
| A state past the format | Stopped every node at one height, and at each replay | Logs an error, and the node goes on |
| A launch's or a vote's limit | 2^32 MiB | 8,192 MiB under version 4 of the rules. A higher one is lowered at the move. The tree's leaves hold 8 GiB, so more was never possible with small values |
| A client's download of an export or first state | 4 GiB | 16 GiB |
| A client's wait while a node writes an export | A minute | A minute, and 50 ms for each MiB of state |
| The node's own deadline for answering an export | That of any call | Starts with the first part |

**Test.** `TestASnapshotIsFetchedThoughItsChunksCannotAllBeKept`, `TestTheMostChunksFitWhateverTheKeys` (with one entry to a chunk), `TestTheLargestStateNeedsFewerChunksThanASnapshotMayHave` (arithmetic),
`TestALimitThatNoSnapshotCouldHoldIsRefused` and `TestALargerLimitFromEarlierRulesIsLoweredAtTheMove`. The export's two waits, and going on past the format, have no test.

Two more tests fill a ledger by transactions until it is at its limit, by default 4 MiB. Each was run once with `-state-mib`, on three shared cores and with values of 1,000 bytes:

| Test | State | File | Chunks | Time, with the filling |
| --- | --- | --- | --- | --- |
| `TestAFullStateIsWrittenAsASnapshotAndRestoredFromItsChunks` | 8,191 MiB | 7,790 MiB | 31,076 | 114 s |
| `TestAFullStateIsExported`, through the real server and client | 6,899 MiB | 6,561 MiB | 26,176 | 128 s |

The export was the largest whose two files fit 15 GB of disk. Neither ran peer links, a successor's launch, or small values. The manual still gave 4 GiB for a successor's first state, which no code had any longer.

**Cost.** A download begun by an earlier release is fetched again. An earlier release cannot read a snapshot whose manifest is over 2 MiB, which it could not have written either. A ledger that had voted for over 8 GiB loses that room.

The first version did not flush the file, since each chunk is checked against the root. `TestASnapshotDownloadResumesAfterACrash` showed that a power cut then loses the download, so each chunk is flushed as before.

Peers keep two snapshots, so a large one may be gone before it is whole. A node used to begin the next for ever, with the link full of chunks. From the second such loss it now leaves the link to blocks for a time that doubles
(`TestBlocksGetTheLinkOnceSnapshotsKeepOutrunningIt`: 50 downloads begun before, under 15 now). If every peer has pruned those blocks too, the link must carry a snapshot within the life of one.
Peers [now keep a snapshot](follower-evicts-download.md) while it is being fetched.
