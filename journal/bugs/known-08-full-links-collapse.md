# Full links save less than they did under a load that fits

**Closed** by [congestion control](../congestion-control.md). The rest of this entry is as it was written.

**Open.** It was known from [the block window](../block-window.md), and [shows on real processes](../old-stalls-retried.md#thin-links) too.

**How it shows.** In the simulator, uplinks of 8 Mbit/s carry 1,000 tx/s at a block a second. Offered 12,000, twelve seeds gave 0.08 to 0.25 blocks a second, and saved 116 to 900 tx/s.

**Cause.** A node learns that its links are full only from a late block. The forwards that it has sent by then still fill them, ahead of the next blocks' parts.

**What was tried.** Late parts halve a node's offer, and make it refuse clients for two blocks. That raised what was saved by over half, and was kept. No further cure was built.

**Test.** `TestFullLinksShedLoadAndKeepTheirPace` is expected to fail.
