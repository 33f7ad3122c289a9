# With a clock 7 s off, reading events without `follow` never ended

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** With the clock over 5 s off, either way, a reader went on like a follower. In Go that took a provider that was down, and in TypeScript one frozen node of the consumer.

**Cause.** To such a clock no block is recent, so the reader sought the end as on a stopped ledger. Each search outlasted a block, and found one more.

**Fix.** A reader that sees no recent block asks every node for its newest, once, and reads up to the highest. It seeks further blocks only if the provider proves a retirement, since the last ones may then no longer verify.
One survey [proved too little](ts-events-end-early-after-restart.md).

In TypeScript, a brief question about a ledger's end could spend all its 2 s on finding the provider's newest block, if the clock was wrong and one provider node frozen. An expired transaction then gave `RefusedError`.
The two steps now have 2 s each, and a silent provider still costs only the first.

**Tests.** These failed before: `TestEventsEndOnARunningLedgerThoughTheClockIsWrong`, "events end though the clock is wrong and a node is frozen" and "a frozen node of the provider hides no takeover from a slow clock".
That one and "a frozen node of the provider hides no ledger's end from a slow clock" take the first answer, since only the frozen node may use up their brief look-ups. [One case stays open](slow-clock-frozen-node-hides-end.md).

**Cost.** One more request to each node of a ledger that shows no recent block. A wrong clock still makes each page slow while the provider or a node is silent.
