# Two failed reads made a pruning node delete headers and certificates

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** A network's only validator started while reads of one sealed segment failed for three seconds. Minutes later, on a sound disk, it pruned that segment and kept none of its 512 headers. Without pruning, the same reads hid the blocks until a restart.

**Cause.** It was a regression of [the fix for bad sectors](bad-sector-hides-segment.md), whose entry had guessed that a passing error costs only a fetch. Both the index and the scan's first read failed, which made an index without blocks. That stayed in memory, and pruning kept what it listed.

**Fix.** If neither end of the file can be read, the read fails and nothing is taken for lost. The first form of that covered only the index, and the script without pruning still failed: a block's own failed read hid it too, as in 0.2.0. And pruning reads an incomplete segment's index afresh before it deletes the file. That also mends an older loss, of the one certificate whose read had once failed.

**What is left.** A block whose read failed once, in a file that was otherwise readable, stayed absent until a peer sent it or the node restarted. That was [fixed later](read-error-hides-block.md).

**Tests.** `TestASegmentThatCannotBeReadAtAllIsTriedAgain` and `TestPruningKeepsTheCertificatesThatAPassingErrorHid`.
