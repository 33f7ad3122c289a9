# Old disks vouch for each other

**Open, but rarer.** A node may answer from an old block when most validators' disk images are rolled back at once, and the only holder of the newest blocks is down.

**How it shows.** Four of seven disks go back to block 3, and two more validators had stopped at block 12. Block 18 is final. The test of that scene played one seed. With 150 seeds, a node answered from block 12 or 13 in 30.

**Cause.** A node judged its peers' answers only by the blocks that it had started with. So it counted a peer as intact that had not yet found its own later vote.

**What was mended.** A node that has lost its data now judges answers by the blocks that it fetches too. It goes only by blocks that are older than its start by the clock allowance, since an honest peer may vote for a newer one after answering.
`TestAnOldDiskDistrustsAPeerWhoseLaterVoteItHasFetched` plays three of the seeds that failed.

**What is left.** Seeds 18 and 145 of those 150 still failed, and were not traced. In the first, the node that answered had an intact disk, which the mend does not cover. Deleting `signed/` before starting a rolled-back disk tells the node of its loss.
