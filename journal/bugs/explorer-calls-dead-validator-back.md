# After a cut, the explorer said that a dead validator was back

Found by an independent tester (a model), who was testing the clients and connectors.

**How it showed.** The page's host was cut off, v3 died, and the cut ended. For one poll the page said "v1, v2 and v3 are back".

**Cause.** The page waited for three blocks after the last status that called a validator absent. The node had just fetched the blocks that it had
missed, which v3 had signed, and those counted.

**Fix.** The three blocks count from the first status that does not call it absent, and only a node that is caught up, or stalled, is heeded. On a ledger that has
stopped, two statuses must agree. Comparing blocks' times with the last poll's was the other way, but it would trust the browser's clock.

**Test.** Both tests in `web/explorer/test/returns.test.ts` fail with the old rule. The tester's script showed the bug in 3 of 3 tries before, and in none after.

**Cost.** A return is announced about one poll, 2 s, later.
