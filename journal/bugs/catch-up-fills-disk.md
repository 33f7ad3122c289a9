# A node that was minutes behind on a large state crashed again and again if it had no room for a second state

**Found by.** An independent tester (a model).

**How it showed.** With 3.1 million balances, a validator missed 550 blocks, which took 441 KiB. It had 50 MiB or more free, began to download a state, filled its disk, and stopped. Each restart did the same.

**Cause.** Nothing compared a download with the free room, a full disk was fatal there, and the optional copy of the chunks competed with the pages.

**Fix.** `catchup/room.go` begins a large download only if its pages fit with 16 MiB to spare, and keeps the copy only if that fits too. Otherwise the node warns, runs blocks, and looks again after 5 s, which is the wait for a snapshot that stalls.
If the disk fills all the same, the download is deleted, and the next needs more room than this one had.

A pause that doubles was rejected: a node whose peers have pruned must start as soon as its operator frees room.

**Tests.** `TestANodeWithoutRoomForASecondStateRunsBlocks` and `TestAStateIsFetchedOnceThereIsRoomForItsPagesAlone`. The tester's script, on real processes, now catches up.

**Cost.** The estimate is an eighth above the chunks' size, so a download that would barely have fitted waits. Two ledgers that download at once each count the same free room.
