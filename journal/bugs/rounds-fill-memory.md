# A ledger that went through rounds kept every round's block

An independent tester (a model) found it, in the area `stress`. With every clock set back an hour, each node gained 1.9 MiB of memory and 0.3 MiB of disk a second.

**Cause.** Leaders built a new block of the same pooled transactions each second, though nobody could accept its stamp. Nodes kept every valid block, and the vote journal was emptied only at a new height. By reading, the journal would also have reached its limit of 1 GiB on skips alone, after about two days among 150, and the node could then never have signed again.

**Fix.** Four rules, one for each thing that grew.

| What grew | Now |
| --- | --- |
| Rounds that cannot succeed | While the head is over `clock_allowance` ahead of both its own clock and the median, a node builds nothing and runs no timer, like a halted ledger. Its status says why |
| Blocks that a node refused | It keeps a few, and fetches one again if it turns out to have a certificate |
| Blocks that it voted for | After eight failed blocks at a height, leaders make empty ones |
| Skips in the journal | Past 8 MiB, and then at each doubling, the file is written anew without them |

**Test.** `TestALedgerWhoseClocksWereSetBackWaitsWithoutRounds`, `TestBlocksThatANodeRefusedAreNotKeptThroughTheRounds`, `TestAHeightThatKeepsFailingGetsEmptyBlocksAndLosesNoTransaction` and `TestSkippedRoundsDoNotFillTheJournal` all fail on the old code. `TestACrashWhileTheJournalIsWrittenAnewLosesNothing` cuts the power at each step of the rewrite.

**Cost.** A height that fails eight times saves no transaction, so those wait one more block. The journal's format is unchanged.

**Not chosen.** Dropping voted blocks from before the lock's round, as was suggested. In such a stall there is no lock. And any block that a node prepared may have a certificate that it has not seen; if all dropped it, those who are locked on it could never go on.

**What was left.** A stall in which some validators prepare each round's block still grew by one empty block a round, and a faulty leader could fill its own. Both the [blocks](stall-grows-empty-blocks.md) and their [bytes](stall-keeps-full-blocks.md) are now bounded.
