# One bad sector hid a whole segment, and stopped a pruning node at every start

Suspected from reading by an independent tester (a model), in the area of storage. It was shown with a disk that fails in a test, and not on the real programs.

**How it showed.** Reads at the end of a sealed segment failed with `EIO`. All 512 of its blocks were then unreadable, none was fetched again, and `Sweep` stopped a pruning node when it came to that segment.

**Cause.** A block that could not be read was already mended like one that was damaged. The index was not: only a wrong checksum led to a scan.

**Fix.** While a sealed segment is loaded, `EIO` counts as damage, in the index and in the scan, since one sector can hold both the index and the last blocks. What lies before it is served, and the rest is fetched and written over the sector. An open segment still stops the start, because it may hold a vote.

**Cost.** A passing `EIO` can make a node fetch blocks that it had. Nothing is written over until a peer has sent the block. That was too hopeful: see [what it broke](passing-read-error-loses-headers.md).

**Test.** `TestABadSectorAtASealedSegmentsEndIsMendedAndStopsNoPruning`. Its first two versions failed with the fix too, by their own fault: their sector did not heal when written, and then did not follow the file through its rename.
