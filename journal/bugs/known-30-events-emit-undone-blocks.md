# While the provider was silent, `events` gave deposits that a takeover had undone

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it showed.** A reader gave a deposit of 777 from above the handover's height, and exited with 0.

**Cause.** `askForSuccessor` dropped the provider's error, and took silence for no successor. It was also asked only at the start, and when no block came.

**Fix.** Between reading a page and yielding it, the reader needs a recent block of the ledger or the provider's lineage. Without either it fails, or with `Follow` waits and says why.
Asking at that point also covers a caller who is so slow that a takeover passes in the middle of a read.

**Test.** `TestAReaderGivesNothingThatATakeoverMayHaveUndone` and `TestAFollowerWaitsForTheProvidersWordOnAStoppedLedger`.

**Cost.** A stopped ledger's events cannot be followed while the provider is down. The same holds on a machine whose clock is over 5 s ahead, since no block looks recent there.
The ledger's lease would be a better proof that it has not ended, but no header holds it. On a machine whose clock is behind, a retired ledger still looks
recent for that long, and is read without asking the provider. That is not mended.

Without `--after` and `--follow`, the command lists one ledger's own blocks, and needs no provider. That listing includes what a takeover left out, and the manual says so.
