# A stalled ledger kept one empty block for each round

**Eased, and still open.** It was left over from [an earlier fix](bug-rounds-fill-memory.md), and is shown in the engine's harness.

**How it shows.** Three of seven clocks are far behind. Those validators refuse each block at once, the other four prepare it, and all skip. Rounds came one a second, and each left a block in the four's memory and vote journal.
Among 150 a block is about 10 KB, so by arithmetic the journal would have reached its limit of 1 GiB after 30 hours. A node cannot sign past that.

**Why the blocks stay.** Any of them may have a certificate that the node has not seen. If all dropped it, and over a third then learnt of that lock, the height could never end.
A skip certificate does not rule that out, since skips carry no locks.

**What changed.** A round's least length grows by 50 ms a round. It stopped at one second, and now goes on to the round's whole timeout, 30 s, if the round has a proposal.
Rounds without one keep the second, so restarts and dead leaders cost what they did. A faulty leader could already use up that timeout.

| After 4 hours, among seven | Rounds | A node's disk |
| --- | --- | --- |
| Before | 14,416 | 13.0 MB |
| After | 788 | 1.0 MB |

**Test.** `TestRoundsWhoseBlocksAThirdRefusesSlowDown` fails without the change.

**Cost.** Nothing changes before round 29. After hours of such a stall, the round in which the clocks are mended can last 30 s.

**What is left.** It still grows: among 150 by about 29 MB a day, which reaches the limit after five weeks of one stall. `TestAStallDoesNotGrowWhatANodeMustKeep` is expected to fail.
