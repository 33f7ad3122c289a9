# A follower that joins over a fast link makes its peer withdraw the checkpoint that a slower node is fetching, so that node starts again

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual: a checkpoint that is being fetched stays on offer for up to 2,400 turns. The manual: peers without stake cannot delay a node that is catching up.

**Trigger:** plain use. A node's download of a large state lasts until 900 turns after its checkpoint, and the peer prunes, so blocks cannot overtake it. Meanwhile anyone starts `harbor node run`, which fetches the newest checkpoint from the same peer.

**Expected:** the slow download finishes.

**Got:** its checkpoint was withdrawn after 900 turns, with 57% fetched. The node began a newer one from nothing. By the code, it would never finish if followers kept joining that often.

**Cause:** `Snapshots.Offer` (`internal/engine/catchup/checkpoints.go`) keeps only one older checkpoint: the one with more requests in the last period. A fast download that has already ended outcounts a slow one that is under way. `Checkpoint.reader` counts a stranger's requests like a validator's.

**Suggested fix:** keep the checkpoint that was asked for most recently, and prefer one that a validator asks for. Better, go on serving each that is in use until `mostTurns`.

**Repeats:** 2 of 2, with one validator and two followers, 3.1 million balances, 6 Mbit/s and ten blocks a second. Without the second follower, the download finished in one go, after 1,496 turns.

It did not show in three earlier runs with three serving validators and one or two followers. Each peer decides alone, so probably a download survives while one of its sources is not used by the newcomers. One of those runs also ended before the next offer.

**Open.** `bugs/run follower-evicts-download` shows it, and is expected to fail. No fix has been tried.
