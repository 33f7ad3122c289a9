# TypeScript took a cut-off node's last block for the newest

Found by an independent tester (a model), in the area `web`.

**How it showed.** With the first node cut off, five runs of `events()` ended normally at block 4, while the ledger was past 15 and held a deposit.

**Cause.** One empty page from one node ended the read. `header()` believed one node in the same way.

**Fix.** `newest.ts` asks up to eight more nodes, for 2 s, when the newest block that it has is over 5 s old. The reader ends only past that block, `header()` uses it too, and a
cursor beyond it throws, as in Go. Having `GetBlocks` fail on such a node was the other option, but the last nodes of a dead ledger are never caught up, and must serve.

**Tests.** `web/client/test/takeover.test.ts`: "a reader does not end at the last block of a node that is cut off".

**Cost.** Reading a stopped ledger to its end takes more calls, and 2 s for each look if a node is frozen. If every node that is asked is cut off, the read still ends early.
