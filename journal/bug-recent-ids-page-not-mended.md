# One damaged page of recent transaction ids makes a node rebuild its whole state

**Found by.** An independent tester (a model), whose report this is.

**Kind:** slow recovery; no loss. **Promise:** The manual (with up to 32 MiB damaged, only those pages are fetched).

**Trigger:** one flipped bit in a page that holds the ids of the last two minutes, and a restart. All peers are healthy.
**Got:** the start fails, and the next says "the state will be rebuilt". That is quick at 3.3 million balances. By the manual, at 100 million it can mean replaying up to 38,400 turns.

**Cause (read):** `Keeper.resume` calls `ledger.Resume`, which reads those ids (`loadRecent`) before peers can be asked. The start after that finds `mending`, and gives up. The head, the sets and the rota are read there too.
**Fix:** mend before `Resume`, or load the ids after the mending.

**Runs:** 2 of 2. `--control` (a balance's page) is mended from peers.

**Open.** `bugs/run recent-ids-page-not-mended` shows it, and is expected to fail. No fix has been tried.
