# Sending an expired transaction from TypeScript took minutes

Found by an independent tester (a model), in the area of the clients. It was a regression of the fix for [a hidden end](slow-clock-frozen-node-hides-end.md).

**How it showed.** A ledger was closed and had no successor, its keys had been rotated, the clock was 30 s slow, and one node of the provider was frozen. `send` gave the right `ExpiredError` after 126 to 131 s, far past `patienceMs`. Before that fix it gave up undecided in 2 to 12 s.

**Cause.** Once the end was found, the search of about 100 blocks waited 1.2 s for the frozen node at each block that old keys had signed. That search has no deadline.

**Fix.** The fix was undone, since an undecided answer is safe and comes in time. Its test is expected to fail again. A cure needs the wait for the provider's horizon to be paid once for a search, and was not built.
