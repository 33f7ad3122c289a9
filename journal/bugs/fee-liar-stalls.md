# A node that trickled its proof could still fail TypeScript's payments with a false fee

Found by an independent tester (a model).

**How it showed.** The first of four nodes stated a fee of 0, and answered queries with junk for 3 s. Four of four payments were refused as `fee_too_low`.

**Cause.** An answer that keeps arriving holds off other nodes. So no proof came in time, and the price was taken from the same node's status.

**Fix.** If no proof comes in time, all nodes are asked at once. In Go, the bytes of a query hold off nobody.

**Test.** "a node that keeps sending…" in `web/client/test/nodes.test.ts`.

**Cost.** Where no node proves the price, signing waits twice as long before it goes by a status.

**What remains.** If no honest node answers within that moment, both clients still go by one node's status.
