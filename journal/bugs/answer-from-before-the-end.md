# A retired ledger's query was answered from before its end

Known from reading. A model showed it in the harness, and did not run it on real programs.

**How it showed.** A node lacked a retired ledger's last block, and had [never heard of it](retired-node-forgets-it-is-behind.md). It gave a balance without that block's payment, and the client took it.

**Cause.** Both clients already asked the provider for the ledger's end, but used it only to refuse later blocks.

**Fix.** Once a client knows the end, it takes an answer only from that block.

**Tests.** `TestNoQueryIsAnsweredFromBeforeALedgersEnd`, and its like in `web/client/test/ending.test.ts`.

**Cost, and limits.** The query fails if no node in reach has the last block. Before the end is recorded, and on a running ledger, an answer is still true only at its height: proving it the newest takes a new block for every query, which `Standing` offers.
