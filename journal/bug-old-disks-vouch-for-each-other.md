# Old disks vouch for each other

**Open, but rarer.** A node may answer from an old block when most validators' disk images are rolled back at once, and the only holder of the newest blocks is down. That is outside [the assumptions](../docs/promises.md), but rule R9 is meant to catch it where it can.

**How it shows.** Four of seven disks go back to block 3, and two more validators had stopped at block 12. Block 18 is final. The test of that scene played one seed. With 150 seeds, a node answered from block 12 or 13 in 30.

| Cause | Mend | Seeds that still fail |
| --- | --- | --- |
| A node judged its peers' answers only by the blocks that it had started with | One that has lost its data also goes by the blocks that it fetches, if they are older than its start by the clock allowance | 9 of the first 400 |
| A peer that had answered from below its vote was trusted again at that vote's height, just before it could find the vote | It stays distrusted until it is past that height | 7 of those |

Each mend has a test that failed before it. Of 300 other seeds, 11 fail both with and without the second mend.

**What is left.** In all but one of those 18 seeds, the node that answered had an intact disk. Seed 18 was traced. One old disk's vote was in none of the node's ten newest certificates, so it passed for intact, and made up the third that R5 asks for.
The blocks' attendance should hold that vote. A mend would have both the node and the old disk read it there, and is not built. Even then [some scenes have no witness](forgotten-votes.md#what-cannot-be-noticed).
A reviewer also noted that `findOutdatedPeers` drops a peer's answer, but still lets it vouch that the node is in touch.

`TestAnIntactNodeDistrustsAnOldDiskThatItsCertificatesLeaveOut` is expected to fail. Deleting `signed/` before starting a rolled-back disk tells the node of its loss.
