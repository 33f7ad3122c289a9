# A short cut just after a restart makes a validator stamp blocks in the future

**Found by.** An independent tester (a model), whose report this is.

**Kind:** wrong block times; minor. New: my recorder's `statuses` and `refusals` checks found it. **Promise:** The manual (blocks are due by the median of the validators' clocks). It stayed within `clock_allowance`, so the manual held.

**Trigger (ordinary):** a node restarts, and is cut off for 3 s within two seconds of linking. All hosts share one clock.
**Got:** for about ten seconds, its blocks come early and are stamped 1.2 to 1.4 s in the future. In the record (power cut, then a partition), nodes refused transactions as `expired` 1.2 s before their expiry, and an accepted one became `expired` 0.6 s before it. Those had short lives, and none was saved later.

**Cause (read):** a link's first ping leaves at the first sweep, and waits out the cut. `reading.next` (internal/p2p/peer/clock.go) then has `Ahead` = `Error` = half of the round trip. `Survey.Offset` (internal/engine/clockcheck) uses `likelyGap`, which ignores `Error`, and `AgreedTime` stamps by it.
**Same mistake:** `MostAreWithin`. **Fix:** count a reading with a large `Error` as unheard (or use `leastGap`), and ping again at once.

**Runs:** 3 of 3 with the final script (up to four tries each). `--control` cuts six seconds later, and passes. A cut of 5.5 s, or a pause of the peers, did not show it.

**Open.** `bugs/run cut-after-restart-skews-time` shows it, and is expected to fail. No fix has been tried.
