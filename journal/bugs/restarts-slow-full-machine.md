# Many restarts on a full machine stall its ledgers

**Found by.** [A run of 1,950 nodes on 32 cores](../tracing-a-restart-storm.md). It was listed as a limit by design, and an independent reader (a model) found no proof of that.

**How it shows.** In that run the worst ledger made 0.34 to 0.46 blocks a second, where the goal is 0.85. In the simulator, machines with little to spare fall from 0.94 to 0.58 while a minority restarts every 5 s.

**Cause.** On real processes, handshakes and catching up take processor time that the blocks need. The simulated case was not traced, and may have other causes.

**Tried.** That journal entry has two mends, and four cuts that were not kept. Restarts are not staggered, and handshakes are not paced.

**Open.** `TestBusyMachinesKeepTheirPaceThroughManyRestarts` is expected to fail.

## What was listed with it

| Failure | Now |
| --- | --- |
| 52 validators behind one link did not recover | [Mended](stall-keeps-link-full.md) |
| A node flushed each block that it caught up on | [Mended, but for flushes of 900 ms](slow-flush-banned-on-quick-ledger.md), which have an expected failure |
| Just under capacity, waits are longer than in 0.3.0 | [An open bug](long-waits-near-capacity.md), with an expected failure |
