# A node that is a few minutes behind on a large state crashes again and again if it lacks room for a second state, though the missing blocks would fit

**Found by.** An independent tester (a model), whose report this is.

**Kind:** crash loop.

**Promise:** The manual: a node that is behind catches up if one honest peer has the data. The manual: a node starts again once space is freed.

**Trigger:** a paged node is down while its peers offer a checkpoint over 120 blocks ahead of it, as after a reboot. Its free disk is less than a download takes. That is natural just after an operator has cleared a full disk. The manual gives a download's size, but not that a short outage forces one.

**Expected:** the node runs the blocks, which all its peers hold. In the script they take 441 KiB, and 50 MiB or more is free.

**Got:** it starts a download, fills the disk itself, and stops:

    fetching the state of block 563: write .../paged-2.pages-3: no space left on device

Each restart does the same. After a minute and 8 to 11 crashes it had not caught up on 550 blocks. Only a few blocks slip in at each start: with 200 missing, it drew level after 11 crashes. Each round also fills the disk that the validator's other nodes use.

**Cause:** `chooseSnapshot` (`internal/engine/catchup/offers.go`) and `useManifest` (`restore.go`) never look at the free room. `gather` makes `d.pages.Err()` fatal, and nothing remembers that failure. `blocksWait` keeps blocks from being fetched meanwhile. From reading: the optional `state.download` competes with the pages for the last bytes, so the node can also crash when the pages alone would fit.

**Suggested fix:** start no large download that does not fit. On `disk.IsFull`, drop the download, warn, and run blocks for a while.

**Repeats:** 2 of 2, with 3.1 million balances and five blocks a second. The control has the same disk and misses 60 blocks; it caught up.

**Open.** `bugs/run catch-up-fills-disk` shows it, and is expected to fail. No fix has been tried.
