# A distant standby never got over a lost disk

Found by an independent tester (a model), who was testing the core. [The earlier fix](standby-never-recovers.md) was incomplete.

**How it showed.** With blocks of 250 ms, a standby that was 300 ms away followed 150 blocks on a new disk. When it took a seat with one of four down, the ledger stopped.

**Cause.** It asked whether a height was cleared only while that height was not known to be decided. A standby hears of a block and then fetches it, so with a round trip longer than a block the next is always decided already.

**Fix.** It asks at any height that began after its start, unless it doubts the set. R1 and R2 go by answers since the start, so what has been decided meanwhile does not matter to them.
Showing the loss in a standby's status was tried twice and dropped. In the simulator it advised deleting the marker to nodes that were still replaying, or about to recover. A standby's log names the loss.

**Test.** `TestAStandbyThatAlwaysTrailsGetsOverALostDisk` fails without the fix.

**Cost.** None. The rules are unchanged, and the Spin model never had the extra condition.
