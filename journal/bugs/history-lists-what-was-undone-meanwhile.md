# `history` listed an undone deposit if the takeover came while it ran

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** The command wrote 12,002 lines to a pipe that was not read. A forced takeover undid the last deposit. The command then printed it, and exited with 0.

**Cause.** [It asked about a takeover](suspended-batch-says-undone-paid.md) only before its first page.

**Fix.** It asks between reading each page and handing it over, and again after the last. A line that was handed over before the takeover cannot be taken back, so the error then follows it.

**Test.** `TestAHistoryFailsIfATakeoverUndoesAnEntryThatItsCallerHolds` failed before.

**Cost.** On a ledger that shows no recent block, one question to the provider for each page.
