# Behind a load balancer, TypeScript called a saved payment refused

Found by an independent tester (a model).

**How it showed.** nginx balanced four honest nodes under one URL, and one lagged by a block. About 2 of 13 saved payments ended in `RefusedError`. After signing afresh, a payee of 25 had 50.

**Cause.** [The earlier fix](ts-refused-but-saved.md) took a refusal as the answer to every earlier try at the same URL. The first try had reached a node that accepted it, and whose answer the proxy held back.

**Fix.** A try stays open until its own answer, as in Go. While one is open, no refusal ends the send.

**Test.** "a refusal from behind a balancer…" in `web/client/test/failover.test.ts`.

**Cost.** A bad transaction whose first try goes unanswered, as on a slow link, ends in `ExpiredError` at its expiry, and not in `RefusedError`.
