# With slow blocks, a running consumer was unusable half the time without the provider

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** With `block_interval=10s` and the provider down, 15 of 30 commands failed with "shows no recent block". The last release failed none.

**Cause.** A ledger counted as running only with a block from the last 5 s. After one brief look, the client waited for the provider alone.

**Fix.** `askUnlessItRuns` asks the provider and watches for the ledger's next block together, and either answer serves. It watches only while a block may be due: until the newest is
15 s old, which is the longest interval plus those 5 s. The TypeScript client had the same mistake, and has `askUnlessLive`.

| Option | Why not |
| --- | --- |
| Call a block recent for 15 s | A network with short periods can retire and replace a ledger sooner |
| Look again after the provider's silence | A refused connection is silence at once, before the next block; a frozen provider costs 10 s |

**Test.** `TestALedgerWhoseNextBlockIsDueNeedsNoProvider`, and `slow.test.ts`.

**Cost.** With 10 s blocks and no provider, a command waits up to 5 s for a block. On a ledger that has just stopped, it fails up to 10 s later.
