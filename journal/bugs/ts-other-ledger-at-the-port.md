# TypeScript took another ledger's answers at a reused port

Found by an independent tester (a model), in the area `web`.

**How it showed.** After a retired ledger's slot was used again, a query of the old ledger gave the new one's balance, and a resend of a saved payment threw `RefusedError(wrong_ledger)`.

**Cause.** Nodes are found by port, and unproven answers were not checked for whose they were.

**Fix.** `checkServes` compares a node's status with the ledger. It guards the status, and so `sign`'s fee, and runs beside each query. `wrong_ledger` counts against the node, and so does
`bad_signature` from another network's node. A new field in the query's answer would save a call, but older nodes would leave it empty.

**Tests.** `web/client/test/failover.test.ts`: "a node of another ledger neither refuses a payment nor answers a query".

**Cost.** Each unverified query makes a second call, at the same time.
