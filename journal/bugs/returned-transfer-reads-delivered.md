# One old answer made a client call a returned transfer delivered

Found by an independent tester (a model), on real processes.

**How it showed.** After a block of quill was given up with `--force`, a transfer came back as `transfer_number_used`. A program that had just started called `transfers.Track`, and its node replayed a true answer from before the transfer. `Track` said `delivered`.

**Cause.** The client knew an old answer of the origin only by the returns that the provider had seen it take. A return for a used number never passes the provider, and the other ledgers had counted the namesake.

**Fix.** An origin that has sent fewer transfers than the number says nothing of it. The Go client asks again, and the TypeScript client, which had the same gap, says `unknown`.

**Tests.** `TestAnOriginsAnswerFromBeforeATransferSaysNothingOfIt`, and its like in `web/client/test/transfers.test.ts`. Both failed before the fix.

**Cost.** None. An answer from the very block that was given up still verifies, as its receipts do.
