# TypeScript called a saved payment refused

Found by an independent tester (a model), in the area `web`.

**How it showed.** One node refused a payment as `unknown_sender`. The next took it, but answered after 600 ms, past the 520 ms that `send` waits. `send` threw
`RefusedError`, the program signed afresh, and the shop was paid twice, in 18 of 18 tries.

**Cause.** `Dispatch` ignored any silence that followed a refusal, on purpose, so that a dead node would not delay refusals.

**Fix.** Each try counts as unanswered from its start, until that node refuses or the connection is known to have been refused. While one is open, no refusal
ends the send. A refusal as `expired` has the same effect and leads to the search of the blocks, as in Go, since a node says that of a payment saved long ago too.

Go ends at once with `*Undecided` here. TypeScript goes on instead: its waits double, so a slow link gets its receipt, where a caller who sent again would meet the same 520 ms.

**Tests.** `web/client/test/failover.test.ts`: "a payment is not called refused while…" and "after a refusal as expired…".

**Cost.** A bad transaction that meets a silent node ends in `ExpiredError` at its expiry, a minute by default. A browser cannot tell a refused connection from a lost
answer, so there a dead node has that effect too.
