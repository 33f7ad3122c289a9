# A node could underrate its uplink after a slow start

**Found by.** A developer (a model), who read [the fix for padding on a shared link](bug-stall-keeps-link-full.md#padding-after-a-restart).

**How it showed.** In a test, a node's answers queued once as it started. Later a busy machine held up each answer by 50 ms. The node rated its uplink at 0.12 MB/s, where one without that early queue said 2 MB/s. Its blocks stay small until loaded trials correct that.

**Cause.** Any queue since the start kept padding at its least, even if it had long passed. With so few bytes, a little noise passes for a thin link.

**Fix.** Padding stays small only if the round trip that the trial subtracts is over 0.4 s. No distance explains that, so it was measured in a queue. That was the real danger, and the node no longer remembers earlier queues.

After 52 real validators behind 7.4 Mbit/s had all restarted, 46 padded trials used the least padding, and two the next size. The ledger had its pace after 49 s, and after 51 s without this change (one run each).

**Not shown.** We suspected this of adding about 24 ms to the calm p99 among 150 validators. On four cores, 6 of 120 and 24 of 180 real nodes did stop their padding for an early queue. But none of those trials set a limit, so that guess is unconfirmed.
One other node held a limit of 0.2 MB/s, probably since a single late trial ends the widening.

**Cost.** A node whose peers really are over 0.4 s away gets only the rough first rate.

**Tests.** `TestAQueueThatHasPassedDoesNotMakeAFastUplinkSeemSlow`. `TestPaddingDoesNotWidenOnALinkThatWasFullBeforeItWasTimed` now also lengthens the round trips, as a real queue does.
