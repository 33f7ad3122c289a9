# Just under a machine's capacity, waits are longer than in release 0.3.0

Known from [runs on real processes](../a-late-leader-is-not-dead.md#what-is-left), and first listed as a cost. A model has now repeated it in the simulator. **Fixed** by [one steady window](../one-steady-window.md).

**How it shows.** Fifteen validators have 0.12 of a core each, and no fault. The table has the p99 of the worst region, in the second 14 s of a steady load.

| Release | Median at 750 tx/s, of 8 seeds | Median at 850 tx/s, of 12 seeds | Seeds over 2.5 s at 850 | Mean load that those 12 drew |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1.7 s | 1.8 s | 1 | 862 |
| 0.4.0 | 1.9 s | 3.1 s | 8 | 819 |
| 0.5.0 | 2.1 s | 3.8 s | 11 | 860 |

The same seed draws another load in each release, and that of 0.4.0 was lighter. So these runs do not show whether 0.5.0 is worse than 0.4.0.
The random exam does not notice, since it bounds waits only up to half of what the cores can do.

**Cause.** Credit, and offers that counted waits for a core. The worst run made 0.93 blocks a second, all in their first round, but they held too little: 842 transactions a second were offered, and 721 saved.
That fits the limits on a leader's offer, which keep a flooded ledger going. [The earlier attempts](../a-late-leader-is-not-dead.md#results) gained throughput under a flood, and nothing in these waits.

**Test.** `TestALoadJustUnderCapacityKeepsWaits` allows three slow seeds of twelve, which the runs of 0.3.0 meet.
