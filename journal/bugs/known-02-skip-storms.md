# One hiccup slows every ledger of a busy host

**Closed** by [bounded control traffic](../bounded-control-traffic.md).

**Open.** It was known from [skip storms](../skip-storms.md), where 1,200 nodes on one machine took 12 to 20 s to get over a second's blackout.

**How it shows.** In the simulator, three loaded ledgers share 0.3 of a core on each validator, and make about a block a second. All freeze for 2 s. Over the 15 s from then, twelve seeds gave 0.04 to 0.38 blocks a second.
With the same limit and no freeze they gave 1.0, and with the freeze on a whole core 0.9.

**Cause.** A round's first skip goes from all to all, which among 150 is ten blocks' worth of messages. When every ledger skips at once the machine is late with those, so the next round is skipped too.

**What was tried.** Six smaller costs were removed, and patience follows the node's own delay. Collecting only slow skips gained too little. Collecting all of them [was not built](../skip-storms.md#what-was-not-chosen), since skips also tell validators who is dead.

**Test.** `TestBusyMachinesGetOverAHiccup` is expected to fail.
