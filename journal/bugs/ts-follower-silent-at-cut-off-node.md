# A TypeScript follower at a node that was cut off never said so

Found by an independent tester (a model).

**How it showed.** A follower's only node was cut off from the validators. 70 s after a deposit it had neither the deposit nor a call of `waiting`.

**Cause.** An empty page was taken for a ledger with no news.

**Fix.** After an empty page the follower has the ledger's standing proven, in the background. If that fails and no block has come meanwhile, `waiting` is told. If it succeeds, nodes must give every block up to the proven one.
Waiting for the proof would have held a deposit up for a block or two.

**Test.** "a follower is told when its nodes give no block…" in `web/client/test/standing.test.ts`.

**Cost.** At most one proof at a time, and none while blocks come within 2 s.
