# Mending a segment dropped what a passing read error had hidden

Found by reading, after [a like bug in pruning](read-error-amid-pruning-loses-headers.md), and shown on a simulated disk only.

**How it showed.** Reads of a sealed segment failed for a while, so the node asked its peers for those blocks. A peer that had pruned the others supplied the newest. Storing it cut off the rest, though the disk could read them again and had the only copy.
Likewise one fetched certificate had a thin segment rewritten without any that failed to read just then.

**Cause.** A scan stops at a frame that it cannot read, and a write begins where the scan stopped. The rewrite took a failed read for a hole.

**Fix.** Before such a write the segment is read again. If that fails too, it is mended in a copy, which replaces the sealed file only once it is whole. A start already deleted an open file beside a sealed one.
A thin segment is not replaced if a read of it has failed and the result lacks a height.

**Tests.** `TestMendingASegmentKeepsTheBlocksThatAPassingErrorHid` and `TestMendingAThinSegmentKeepsTheCertificatesThatAPassingErrorHid` failed without the fix. Two more cover the newest segment, and a sector that stays bad.

**Cost.** The copy takes up to a segment's space, and holds up readers while it is made. Blocks that were fetched into an unfinished copy are fetched again after a restart, and only a restart finds the hidden ones again.
A thin segment with a bad sector is not mended while no peer has all that the sector hides.
