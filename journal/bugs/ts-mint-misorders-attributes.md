# TypeScript's `items.mint` made an invalid operation of valid attributes

Found by an independent tester (a model), who was testing the clients and connectors.

**How it showed.** `{"🔥": "3", "ＨＰ": "40"}` was refused as "repeated or out of order".

**Cause.** `items.mint` sorted names by UTF-16 units, and the ledger wants them by their bytes. The encoder of described operations had its own, correct, order.

**Fix.** Both use `sortedByName`.

**Test.** "an item's attributes are in the order of their bytes", in `web/client/test/schema.test.ts`, failed without the fix. The tester's script passes. **Cost.** None.
