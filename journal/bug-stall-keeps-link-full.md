# A stalled ledger sends more than a running one, so on a shared link its own traffic keeps it stalled

**Found by.** An independent tester (a model), whose report this is.

**Kind:** hang. This is the known issue "a ledger may stay stalled", now on real processes.

**Promise:** The manual.

**Trigger:** 52 idle validators need 4.9 Mbit/s, and share 10.5 with a deep queue. They make a block a second. Every node then restarts.

**Expected:** that pace again, within a minute.

**Got:** the link stays full, and almost no block comes.

| Link, Mbit/s | Fault | Pace is back after |
| --- | --- | --- |
| 10 | A cut of 15 s | 65 s |
| 10.5 and 10 | Restart | About 100 s |
| 9.3 | Restart | 144 s |
| 7 | Being slowed to that, then a cut | **Not in 10 minutes:** one block, 218,000 failed connections |

**Cause** (read, and counted; the shares were not separated):

1. `peer/dial.go`: past a round trip of 1.5 s, every dial fails and is repeated after 0.5 s. See `slow-path-never-links`. Meanwhile `pulse.go` ends sound links.
2. After a restart, every node repeats 288 KiB of padding. See `restart-padding-bans-validator`.
3. `standing/touch.go` (`Watch`, `Unheard`), `Watcher.Poll` and `Voter.repeat` ask at nearly fixed rates. `Trip` is capped at 400 ms, so late answers count as missing. Stalled nodes sent 1,400 to 2,400 messages a second together, and running ones about 550.

**Suggested fix:** cure the first two. Back off questions while earlier ones are unanswered, by the true round trip.

**Repeats:** 3 of 3 restarts; the control passed once. The set-up is fragile: seven other runs on busy cores collapsed as the link was narrowed, and exited 2. They include two controls, and both runs of a trial build without causes 1 and 2.

**Open.** `bugs/run stall-keeps-link-full` shows it, and is expected to fail. No fix has been tried.
