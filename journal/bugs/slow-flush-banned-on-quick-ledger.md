# A validator with a slow disk was banned on a busy quick ledger

An independent tester (a model) found it. Flushes of 100 ms sufficed at a gap of 70 ms, where the manual allows 900 ms.

**Cause.** A node flushed each block before it ran the next, even one that it replayed from its own log.

**Fix.** A node that is behind, and whose saves take three quarters of the gap, fetches blocks with their results. It checks their certificates, writes the rest of the turn's quick blocks with one flush, and replays them from the log.
The full block stays out, so that the validator can attend it. A block that is already durable is not flushed again. If a flush takes over a third of a turn, the node waits for the turn's blocks, so as to flush once.
It may ask leaders to wait for it while its log is ahead of its state. Without that, 500 ms attended nothing.

**Not taken.** Running blocks first and flushing later needs no results from peers. But receipts, snapshots and the signer all rely on the head being durable.

**Tests.** `TestQuickBlocksDoNotOutrunAFarOrSlowValidator` attended no turn on the old code. `TestASequelSharesOneFlushAndOutlastsACrash` covers the log.

**Cost.** Such a node downloads each block's results and set too. The two thresholds are new, because a node with a thin link and a good disk must not pay that.

## What is still open

In the simulator, with a window of 100 turns, flushes of 700 ms attend one turn in eight, and those of 900 ms are still punished. Such a node gains only 0.1 s in a turn, so each extra flush costs it nine turns.
`TestAValidatorWithTheSlowestFlushAllowedKeepsItsSeatOnAQuickLedger` is expected to fail. A flush that spans several turns, while the node is too far behind to attend, is the next thing to try.
