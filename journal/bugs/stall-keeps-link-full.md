# A stalled ledger sent more than a running one, so on a shared link its own traffic kept it stalled

**Found by.** An independent tester (a model).

**How it showed.** 52 idle validators needed 4.9 Mbit/s, and shared 10.5. After all restarted, the link stayed full for 100 s. With 7 Mbit/s, one block came in ten minutes.
The script's set-up often failed for the same reason: one late block, as the link was narrowed, began the stall.

**Causes.** [Dials that never fitted the path](slow-path-never-links.md) and [padding](restart-padding-bans-validator.md) were two. With both cured, the ledger still stalled at 7.8 Mbit/s.
A count of all messages showed that 60% of the link carried certificates of skips. Each node asked up to 25 questions a second, each was stale when it was read, and each brought a certificate of 2.3 KB.

**Fix.** [Lateness makes no more traffic](../lateness-makes-no-traffic.md).

| 52 real processes on four cores of a busy machine, one run each | Pace is back after |
| --- | --- |
| Before, at 10.5 Mbit/s; all restart | Not in 67 s |
| Dials and padding cured, at 7.8; all restart | Not in 90 s |
| That, and fewer questions while answers queue | 68 s |
| All cures, at 7.4, which is 1.5 to 1.55 times the need; all restart | 49 s, and 51 s in a second run |
| The same, after a cut of 15 s | 34 s |
| All cures, at 10.5; all restart | 33 s |

After the fixes for [old cuts](old-cut-lengthens-waits.md) and [cut handshakes](cut-handshake-hangs.md), the last row took 48 and 49 s, against 32 and 30 s without them. With only the fix for handshakes it took 33 s, so forgetting late answers seemed to cost that. To clear late answers only after a block that is final within the interval gave 49 s too, and was not kept.

The script looks every 15 s. Blocks came again within 35 s of the restart.

## Padding after a restart

At 7.4 Mbit/s the script then took 64 s. A closer look showed the first blocks after 30 s, and then half a minute with a third of the pace and a full link.
That is about the 20 MB with which 52 new nodes time their uplinks. Padding waits while answers queue, so forgetting late answers let it begin sooner. It should stop widening once it queues itself.
But a trial subtracts the link's least round trip, and that had been measured behind the handshakes. We inferred this from the sum and from the cure, and did not count the padding itself.

- Padding now widens only if the next trial, too, should leave within 0.4 s. Before, it widened until one had not.
- A node whose answers have queued before it has timed its uplink sends only the least padding. That is 1 MB for all 52. It [can then underrate its uplink](early-queue-underrates-uplink.md).

| 52 real processes at 7.4 Mbit/s, one run each | Ten blocks within 15 s, after |
| --- | --- |
| The first rule alone; all restart | 66 s |
| Both; all restart | 44 s |
| Both; a cut of 15 s | 27 s |

The next 15 s had 15 blocks each time. The need was 4.6 to 4.9 Mbit/s. These runs used a copy of the script that looks every 4 or 5 s, and narrows the link only as the fault begins. The script itself, which looks every 15 s, then gave 46 s after the restart and 34 s after the cut.

**Cost.** A first trial that a busy machine holds up for 0.1 s, or one after a queue, gives a rougher rate. Loaded blocks correct it.

## Tests, and what remains

`TestValidatorsBehindOneLinkRegainTheirPaceAfterItHasStoodStill` runs 4 to 52 engines behind one queue of 1.5 times their need. Its model once showed every path as stalled, so that this need included constant searches for carriers,
and the link really had 2.3 to 2.6 times the true one. It now goes by the true need. In the old model, the case of 13 failed with the rules switched off.
`TestPaddingHoldsUpASharedLinkForLessThanANewNodesPatience` and `TestPaddingDoesNotWidenOnALinkThatWasFullBeforeItWasTimed` each fail without their rule. Dials have their own tests.

The link is still full for 15 to 30 s while 1,326 handshakes pass, with TCP's repeats of them. Handshakes are not paced.

And the script's set-up still fails often: in five of the last nine runs, which were all four at 7.2 Mbit/s and one of two at 10.5, the narrowing of the link cost 11 to 18 blocks of the next 20. That is [an open bug](pause-on-shared-link-costs-blocks.md).
