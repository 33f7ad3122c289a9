# Monitoring said that all was well while the supervisor could not read the provider

**Found by.** Known: the manual's table of problems gave "None" as its metric.

**How it showed.** `THE PROVIDER CANNOT BE READ` was in the status and the log alone. No new ledger gets a node in that state, and no alert fired, since a node that never started is not a target.

**Cause.** Only nodes serve metrics, and the provider's node is healthy then.

**Fix.** The supervisor's order to that node says whether its last look failed, and the node serves that as `harbor_provider_unread`. `HarborProviderUnread` pages after a minute.
Putting it in the node's `problem` would have made the status call it lasting, and would have shown it to the public API's callers as the node's own fault.

**Test.** `TestASupervisorThatCannotReadTheProviderShowsInTheMetrics`, with a profile of another network, and a case in `deploy/alerts_test.yml`.

**Cost.** One flag in an order. A supervisor that is frozen sends none, so it does not raise the alert.
