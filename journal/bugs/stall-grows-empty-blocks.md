# A stalled ledger kept one empty block for each round

It was left over from [an earlier fix](rounds-fill-memory.md), and is shown in the engine's harness.

**How it shows.** Three of seven clocks are far behind. Those validators refuse each block at once, the other four prepare it, and all skip. Rounds came one a second, and each left a block in the four's memory and vote journal.
Among 150 a block is about 10 KB, so by arithmetic the journal would have reached its limit of 1 GiB after 30 hours. A node cannot sign past that.

**Why the blocks stayed.** Any of them may have a certificate that the node has not seen. If all dropped it, and over a third then learnt of that lock, the height could never end.
A skip certificate does not rule that out, since skips carry no locks.

**First, slower rounds.** A round's least length grows by 50 ms a round. It stopped at one second, and now goes on to the round's whole timeout, 30 s, if the round has a proposal.
Rounds without one keep the second, so restarts and dead leaders cost what they did. A faulty leader could already use up that timeout.

| After 4 hours, among seven | Rounds | A node's disk |
| --- | --- | --- |
| Before | 14,416 | 13.0 MB |
| After | 788 | 1.0 MB |

**Test.** `TestRoundsWhoseBlocksAThirdRefusesSlowDown` fails without the change.

**Cost.** Nothing changes before round 29. After hours of such a stall, the round in which the clocks are mended can last 30 s.

**Then, a bound.** That still grew by 29 MB a day among 150. The danger in dropping a block is a lock without it. So from round 64 on, a prepare certificate waits until its block has been fetched, and the block is flushed with the lock.
A signer keeps its first 64 blocks of a height, its lock's and its newest. To rules C1 to C6 a certificate that waits is only a late message, so their safety and the model are unchanged. Whoever commits holds the block, so a final one can be had.
An older program may still take such a lock. If those hold a third, one of them prepared the block and keeps it.

**Tests.** `TestAStallDoesNotGrowWhatANodeMustKeep` kept 129 blocks without the bound, and `TestPreparedBlocksDoNotFillTheJournal` wrote 15 MB. The first was expected to fail with a limit of seven blocks after 30 s. It now runs 128 rounds against the real bound.
`TestALateCertificateWhoseBlockAllHaveDroppedLocksNobody` stalls for good if the certificate does not wait. `TestALateLockKeepsItsBlockAndBringsItToThoseWhoDroppedIt` plays the other side.
Random runs hardly reach round 64, so 150 were run with the bound set to one round. [A later change](stall-keeps-full-blocks.md) bounds the bytes too, and makes these tests stricter.

**Cost.** From round 64 on, a validator that has dropped a certified block locks a round trip later. It was not run on the real programs, nor beside an older one.
An upgrade within such a stall could lose the block of an older program's lock, until [a later fix](older-lock-loses-its-block.md).
