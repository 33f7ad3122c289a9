# With a fast clock and no provider, `harbor events` prints everything and then fails

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** The ledger ran with one node frozen, the provider was down, and the reader's clock was 30 s fast. Without `--after`, the command printed every event and exited with 1, in 4 of 4 runs:
"has blocks after 9 but no recent one, and only the provider can say whether it still runs". With no frozen node, or a clock 30 s slow, it exited with 0.

**Cause.** [A reader leaves later blocks unread](ts-events-end-early-after-restart.md) only if the provider proves that the ledger is not retired, or new blocks show that it runs.
The watch for new blocks gives up at once if the newest seems over 15 s old, though this reader has seen the ledger grow.

**What failed.** The growth that the reader had seen was taken as enough while the provider is down. The test below then passed. But a node that is catching up with a stopped ledger shows the same growth.
At such a node the reader ended after block 13 of 101 with no error, where today it fails. A needless error is better than a silent gap, so the change was undone.

**Still open.** `TestEventsOfOneLedgerThatGrowsNeedNoProviderByAFastClock` is expected to fail. Setting the clock avoids the error.
