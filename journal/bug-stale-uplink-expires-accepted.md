# A quiet ledger never notices that its links have become slower, so it accepts a whole burst and lets most of it expire

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual, an overloaded node refuses what might expire in its queue, and the manual. The known issue says that full links hit "a payment with only 10 s to live". These had 64 s. This may be that issue's untraced expiry at a flood's onset.

**Trigger:** seven validators start on fast links, and are later left 8 Mbit/s each, as by a cap or by other traffic. After 30 quiet seconds, each node is offered 1,100 mints of 2.7 KB, once. There is no cut, restart or further load.

**Expected:** what is accepted is saved.

**Got:** 7,700 and 7,593 of 7,700 were accepted. In samples of 400, **250 and 273 expired**. The ledger made only 36 and 45 blocks in 75 s. It saved about 7 MB in that time, though each uplink could carry 65 MB.

**Cause** (read; the control agrees): `internal/engine/flow/trial.go`. `trialGap` returns `pace.Never` while blocks are under 16 KiB, and `needsBareTrial` is false once `proven` is set. So the measurement from the node's start stands for any length of time. In `allowance.go`, `allow` gives *every* entry node all the spare room of that outdated window, times 1.75 or more. `mempool.Limits.reaches` goes by the same window. By the first new trial, the pools are already full.

**Suggested fix:** let an old measurement fade. Let a door open only a few times wider than what blocks have lately carried, as TCP restarts slowly after an idle time.

**Repeats:** 3 of 3, with a first run in which 207 of 500 expired. In the control the links are as slow from the nodes' start. There 832 were accepted, and none of the sample expired. Such runs with 4, 7 and 16 validators passed too.

**Open.** `bugs/run stale-uplink-expires-accepted` shows it, and is expected to fail. No fix has been tried.
