# Old disks vouch for each other

A node could answer from an old block when most validators' disk images are rolled back at once, and the only holder of the newest blocks is down. That is outside [the assumptions](../../docs/promises.md), but rule R9 is meant to catch it where it can.

**How it shows.** Four of seven disks go back to block 3, and two more validators had stopped at block 12. Block 18 is final. The test of that scene played one seed. With 150 seeds, a node answered from block 12 or 13 in 30.

| Cause | Mend | Seeds that still fail |
| --- | --- | --- |
| A node judged its peers' answers only by the blocks that it had started with | One that has lost its data also goes by the blocks that it fetches, if they are older than its start by the clock allowance | 9 of the first 400 |
| A peer that had answered from below its vote was trusted again at that vote's height, just before it could find the vote | It stays distrusted until it is past that height | 7 of those |

Each mend has a test that failed before it. Of 300 other seeds, 11 fail both with and without the second mend.

**The last cause.** In all but one of those 18 seeds, the node that answered had an intact disk. Seed 18 was traced. One old disk's vote was in none of the node's ten newest certificates, so it passed for intact, and made up the third that R5 asks for.

**Fix.** Both the node and the old disk now read votes from each block's attendance too. A starting node reads 16 turns and not 16 blocks, which on a quick ledger were one second. None of the first 400 seeds fails now.
[Scenes without a witness](../forgotten-votes.md#what-cannot-be-noticed) are met by [rule R10](../rebooted-validators.md).

A reviewer also noted that `findOutdatedPeers` drops a peer's answer, but still lets it vouch that the node is in touch. No seed has shown harm from that, and it is unchanged.

**Test.** `TestAnIntactNodeDistrustsAnOldDiskThatItsCertificatesLeaveOut`. Version 6 of the rules changed the leaders, so that seed 18 no longer showed the bug. Seeds 13, 39 and 41 do without the fix, and were added.

**Cost.** A start reads those blocks whole, where it read their headers.
