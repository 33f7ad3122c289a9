# An upgrade amid a long stall can lose the block of an older program's lock

**Open.** It is the price of [the bound on a stalled height's blocks](bug-stall-grows-empty-blocks.md), and 0.2.0 does not have it. It is shown in the engine's harness, with such a lock written to the disks, and not on the real programs.

**How it shows.** A height has stalled past round 64. Two of four validators are locked on a block that they lack. All restart on this release, and prepare other blocks for 16 rounds before the lock gets through.
Ten minutes later the height has not ended. With the block on those two disks, it ends.

**Cause.** A program before 0.3.0 locks on a certificate alone. This release drops a late round's block unless it is the newest or its own lock's, since it takes no such lock itself.

**What was tried.** Nothing. Keeping every block would bring back the full journal.

**Test.** `TestALateLockOfAnOlderProgramDoesNotLoseItsBlock` is expected to fail.
