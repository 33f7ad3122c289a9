# TypeScript believed one node that a ledger had no successor

Found by an independent tester (a model), in the area `web`.

**How it showed.** A node that left `successor` or `namesakes` out of its answer, or gave an empty genesis, made the reader credit an undone deposit or pass over real ones.

**Cause.** What a node named was proven, but that there was nothing to name was taken from its JSON. The genesis was not checked at all.

**Fix.** `lineage.ts` ignores the answer and reads the proof: it walks back from the line's heir, and lists the index of names with `provenKeys`, which fails if any part of the range is left out.
The state must be no older than the provider's newest block that the client can find. The genesis is checked against the first header. Names are resolved from the same proof.

**Tests.** `web/client/test/takeover.test.ts`: "nodes cannot keep quiet about a successor or a namesake". The test of a false successor used to expect an error; it now expects the true events.

**Cost.** Opening a ledger by name verifies up to two of the provider's headers, where it verified none.
