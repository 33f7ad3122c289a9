# The first block of a turn ignores the gap

An independent tester (a model) found it. It came as little as 1 ms after its parent.

**Cause.** A leader counted the gap from its own last block, which for a new leader is long past.

**Still open.** We had a new leader also count from when the last full block left: the first news of it, less half the round trip. On real processes, none of 134 blocks then came under half of the gap after its parent.
But `TestFastPathAQuickLedgerLosesNoRoundWhenMachinesSuddenlyFill` gave a p99 of 2,213 ms, against its bound of 2,100. Dating the full block by its stamp gave the same. We did not trace why, and took the change out.

**Test.** `TestTheFirstBlockOfATurnKeepsTheGap` is expected to fail.
