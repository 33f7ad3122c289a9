# The first block of a turn ignores the gap

An independent tester (a model) found it. It came as little as 1 ms after its parent.

**Cause.** A leader counted the gap from its own last block, which for a new leader is long past.

**The first attempt.** We had a new leader also count from when the last full block left: the first news of it, less half the round trip. On real processes, none of 134 blocks then came under half of the gap after its parent.
But `TestFastPathAQuickLedgerLosesNoRoundWhenMachinesSuddenlyFill` gave a p99 of 2,213 ms, against its bound of 2,100. Dating the full block by its stamp gave the same. We did not trace why, and took the change out.

**Fix.** A turn's first quick block waits for the gap alone after the last full block, by that block's stamp or, while it is undecided, by the first news of it. A leader's own spacing also has an allowance for work,
which is large on a full machine, and our guess is that the first attempt made new leaders wait for that too. This one does not, and moves no full block. That test passes with its bound unchanged.
On real processes with a gap of 150 ms, the closest of 130 blocks came 150 ms after its parent.

**Cost.** A transaction that comes just after a full block may wait one gap, as it does after any other block.

**Test.** `TestTheFirstBlockOfATurnKeepsTheGap`, which failed before.
