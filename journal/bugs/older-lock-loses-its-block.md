# An upgrade amid a long stall could lose the block of an older program's lock

It came with [the bound on a stalled height's blocks](stall-grows-empty-blocks.md), and 0.2.0 does not have it. It is shown in the engine's harness, with such a lock written to the disks, and not on the real programs.

**How it showed.** A height has stalled past round 64. Two of four validators are locked on a block that they lack. All restart on this release, and prepare other blocks for 16 rounds before the lock gets through.
Ten minutes later the height had not ended. With the block on those two disks, it ended.

**Cause.** A program before 0.3.0 locks on a certificate alone. This release dropped a late round's block unless it was the newest or its own lock's, even one that the older program had voted for.

**Fix.** A signer drops only blocks that it has marked as spare, which are those that this release adds past the first 64. What an older program has left stays until the height ends.
That is enough: if older programs with a third of the power take such a lock, an older program signed its certificate, and so has the block. A lesser share cannot stop a quorum.

The mark is a second record in `votes` that only repeats the statement. An older program never writes one, and by its source takes it for the same vote again. If a crash cuts the mark off, one more block stays.

**Other ways.** Keeping all that a start finds would let each restart raise the bound. A new version of the record would stop an operator from going back to 0.2.0 in the stall.

**Tests.** `TestALateLockOfAnOlderProgramDoesNotLoseItsBlock` was expected to fail. It now also takes the marks out of the journals, as an older program would have left them, and still fails without the fix.
`TestTheBlocksOfAnOlderProgramStayThroughRestartsAndNoOthersJoinThem` kept 65 blocks of 75.

With the bound set to one round, one of 120 random runs failed, and does so without the fix too: seed 5974420692048810 sets most clocks back, and the simulator takes the node's report of that for a stop.

**Cost.** One small record for each block past the 64th. A journal that 0.2.0 has filled with blocks does not shrink until the height ends.
