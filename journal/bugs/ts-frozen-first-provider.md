# One silent node of the provider hid a takeover from TypeScript

Found by an independent tester (a model), in the area `web`.

**How it showed.** With the profile's first node of the provider frozen, a name went on meaning the retired ledger, and `events()` ended without the successor's deposit and without an error.

**Cause.** `Nodes.ask` tried one node at a time for 4 s, and look-ups gave up after 2 s, before the turn moved on. Their callers then took "could not check" for "no".

**Fix.** `Nodes` asks two more nodes after 0.6 s of silence, then four at a time, and a call that ends unanswered moves the turn past those it asked. Silence ends with the
answer's first byte, so a slow check of 150 signatures starts no duplicate work. Go widens only for callers in a hurry; here one rule serves all.

The callers follow Go's rules. A remembered name serves without the provider only with a block from the last 5 s. With no node in reach it is opened for signing, and checked at the first read.
A reader needs a recent block or the proven lineage between reading a page and yielding it. Otherwise it fails, or under `follow` waits and tells `waiting`.
A follower ends as pruned only if every node says so.

**Tests.** `web/client/test/failover.test.ts`: "silent nodes do not hide…", "a call that ends unanswered…". `takeover.test.ts`: "a silent first node…", "without the provider…",
"a name that was opened with no node in reach…", "a follower ends as pruned…".

**Cost.** A stopped ledger cannot be read by name, nor its events at all, while the provider is down. A link slower than 0.6 s makes extra calls. A follower no longer throws in an outage.
