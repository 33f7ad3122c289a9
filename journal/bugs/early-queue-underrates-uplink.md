# A node can underrate its uplink after a slow start

**Open.** A fix was tried and undone.

**Found by.** A developer (a model), who read [the fix for padding on a shared link](stall-keeps-link-full.md#padding-after-a-restart).

**How it showed.** In a test, a node's answers queued once as it started. Later a busy machine held up each answer by 50 ms. The node rated its uplink at 0.12 MB/s, where one without that early queue said 2 MB/s. Its blocks stay small until loaded trials correct that.

**Cause.** Any queue since the start keeps padding at its least, even if it has long passed. With so few bytes, a little noise passes for a thin link.

**Tried.** Padding stayed small only if the round trip that the trial subtracts was over 0.4 s, and the node forgot earlier queues. We took it that no distance explains such a round trip.

After 52 real validators behind 7.4 Mbit/s had all restarted, 46 padded trials used the least padding, and two the next size. The ledger had its pace after 49 s, and after 51 s without this change (one run each).

**Why it was undone.** Distance does explain it. An independent tester (a model) put four real validators in two regions 450 ms apart, each with an uplink of 2.5 Mbit/s, and offered a burst for 8 s.

| Program | Accepted transactions that expired | Longest time without a block |
| --- | --- | --- |
| With the change, four runs | 85 to 93% | 14 to 38 s |
| Without it, three runs | 0 to 42% | About 4 s |

By reading, the trial ended at the least padding, whose delay is too short to count as a queue. That set no limit, yet no other trial followed. We had expected only a rough first rate, and had run no network that wide.
Later runs without the change lost as much, by [a like fault with a fix of its own](far-region-never-times-uplink.md). The change was not tried again on top of that fix.

**Not shown.** We suspected this of adding about 24 ms to the calm p99 among 150 validators. On four cores, 6 of 120 and 24 of 180 real nodes did stop their padding for an early queue. But none of those trials set a limit, so that guess is unconfirmed.
One other node held a limit of 0.2 MB/s, probably since a single late trial ends the widening.

**Test.** `TestAQueueThatHasPassedDoesNotMakeAFastUplinkSeemSlow` is expected to fail.
