# A read that failed amid pruning lost headers and certificates

Found by an independent tester (a model), who showed it on the real programs. The report was lost but for its name and a hint, so it was found again by reading, and shown on a simulated disk only.

**How it showed.** One read of a pruned segment failed while its headers or certificates were being copied. The copy left that block out, and the segment was deleted. On a sound disk, a moment later, old receipts had nothing to link by.

**Cause.** `headersDown` and `runsIn` took every error for a hole. [The earlier fix](passing-read-error-loses-headers.md) read the index afresh before a sweep, which did nothing for an error during it.
Likewise `readRun` deleted a file of kept headers after any failed read.

**Fix.** A segment notes when the disk fails a read of it. A sweep leaves such a segment, goes on with the next, and tries again after the next snapshot. It goes once it has been read without an error,
or once peers have sent its headers and the horizon has passed them. A file of headers is deleted only for a wrong checksum. After a failed read it is both asked of peers and tried again.

Passing the error on would not do. A failed read and a wrong checksum both come out as an absent block, and one bad sector would stop the node at every start.

**The other deletions.** Journals and open segments stop the start at a failed read, snapshots that cannot be read are kept, and the index of accounts is made again from blocks.
The mending of a segment could also drop what a passing error hid, which [was fixed later](mending-drops-what-a-read-error-hid.md).

**Tests.** `TestReadsThatFailAmidPruningLoseNothing` fails each read of a sweep in turn. It, `TestASegmentWithABadSectorStaysOnlyUntilItsHeadersAreFetched` and `TestKeptHeadersOutlastAReadThatFails` failed without the fix.

**Cost.** A segment with a bad sector keeps its space until the horizon passes, and for good on a ledger's only node.
