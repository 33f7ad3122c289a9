# No link can be made over a round trip of more than 1.5 s, so a slow but running ledger stops at its next restarts

**Found by.** An independent tester (a model), whose report this is.

**Kind:** hang.

**Promise:** The manual, a ledger makes blocks while a quorum is up and connected. The manual, it does so under any bounded delay.

**Trigger:** a queue keeps round trips at 1.8 s, as an upload through a router with deep buffers does. No packet is lost. Two of four validators then restart.

**Expected:** blocks go on, as they did over the old links, at one every 6 to 7 s.

**Got:** no block in 150 s. The restarted nodes have no peer at all, while a plain `connect` to the same port succeeds in 1.8 s.

**Cause:** `internal/p2p/peer/dial.go`, `dial`. Every try has `connectTimeout`, 1.5 s, and that never grows. The answer always comes just after the socket was closed. `pursue` then *shortens* the back-off to 0.5 s, since "a try that went unanswered has been a wait in itself". So each missing link also adds two SYNs, two answers and two resets to that queue every 2 s. That is one cause of `stall-keeps-link-full`.

The same mistake, only read:

- The handshake has a fixed 10 s.
- In `pulse.go`, `answerSweeps` and `cutSweeps` end a link after a fixed time, whatever its round trip.
- `maxWait` in `internal/consensus/timeout.go` stops growing at 10 s.

**Suggested fix:** keep one patient try open beside the quick ones, or double the timeout after each unanswered try. Let the back-off grow while tries time out.

**Repeats:** 2 of 2. The control has a round trip of 1.3 s and the same restarts, and its ledger went on within 30 s. So did the failing case on a trial build whose only change was a `connectTimeout` of 15 s.

**Open.** `bugs/run slow-path-never-links` shows it, and is expected to fail. No fix has been tried.
