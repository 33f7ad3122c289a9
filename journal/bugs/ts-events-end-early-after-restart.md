# After a one-second outage, `events` ended 1,200 blocks early without an error

**Found by.** An independent tester (a model), checking the last fixes to the clients.

**How it showed.** A TypeScript reader without `follow` had a backlog on the provider. No node answered as it handled its first page. It ended at block 33, before a deposit in block 1,227.

**Cause.** [The fix for a wrong clock](wrong-clock-events-never-end.md) ends a reader once it has passed the highest block of one survey of all nodes. A survey that heard nobody gave the end of the first page.
Go had the same fault on a stopped consumer, if only a node that lags answered the survey. Both also took a provider that was slow as proof that the ledger was not retired.

**Fix.** In TypeScript a survey throws unless a node shows its newest block, and the reader ends only after a second one, made once it has caught up. In Go, which reads the newest block as it starts, a survey counts only if it showed a new block.
Before either leaves later blocks unread, the provider must prove that the ledger is not retired, or new blocks must show that it runs. Otherwise the reader fails.

**Tests.** These failed before: "events do not end early after an outage that falls on their first page" and `TestEventsDoNotEndEarlyIfOnlyALaggingNodeShowsItsNewestBlock`. The slow provider has no test.

**Cost.** With a wrong clock and a silent node or provider, a reader takes 10 to 20 s longer to end. No client can prove that there is no later block, so nodes that lag can still end it early if they alone answer each time.
