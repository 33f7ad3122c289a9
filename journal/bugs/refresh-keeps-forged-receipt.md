# A forged receipt passed if its block did not exist yet

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A devnet's founders were replaced and paid, and certified a false payment at height 1,000,000. With the founding profile, `harbor receipt verify` and TypeScript's `verifyReceipt` called it valid, though every node was up.
It needs a checkpoint that is still trusted after its validators were paid, as with a `trust_for` of 0.

**Cause.** Both clients [verified from the old checkpoint, moved it, and verified again](vault-misses-receipt-of-quiet-home.md). If the second pass failed for want of nodes, the first verdict stood, and "there is no block 1000000" counted as that.
The test showed a second way. A forgery that claimed a far provider height moved the checkpoint there in the first pass, and the provider's true block then looked old.

**Fix.** Both move the checkpoint first, and verify once. The tester suggested keeping the first verdict only if no node answered, which would have left the second way open.

**Test.** `TestAHomeThatHasNotHeardOfNewValidatorsProvesAReceiptForItsVault`, and "such a client refuses a forgery from the future too" in `succession.test.ts`.

**Cost.** While the provider answers and the receipt's ledger does not, a true receipt of paid validators is refused until that ledger is back. It used to pass once, and be refused from the second call on.
A vault whose packets are dropped now waits its 1.2 s, or 2 s in TypeScript, before it refuses a false receipt too.
