# TypeScript could say that a delivered transfer never left

Found by an independent tester (a model).

**How it showed.** By reading. Nodes that were cut off or paused did not show it.

**Cause.** Once a ledger had ended, any answer that lacked the transfer counted, even from a block before the last. Go checks the height.

**Fix.** The origin is asked again, for an answer from its last block. If none comes, the status is `unknown`.

**Test.** "a node that lags behind its ledger's end…" in `web/client/test/transfers.test.ts`.

**Cost.** One more header and query, only for a transfer that an ended ledger seems to lack.
