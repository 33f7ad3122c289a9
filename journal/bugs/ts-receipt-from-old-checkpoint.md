# TypeScript verified a receipt from its old checkpoint alone

**Found by.** Known: it was left open by [the fix for `harbor receipt verify`](vault-misses-receipt-of-quiet-home.md).

**How it showed.** A client that had not heard of new validators kept no proof of an old receipt for its vault. While its checkpoint was trusted, it also took a receipt that the paid validators had forged.

**Cause.** The old checkpoint accepted both at once.

**Fix.** After a first good verdict, `verifyReceipt` reads the provider's newest block, unless it has one from the last 5 s. If that moves the checkpoint, it verifies again. Without nodes the first verdict stands, as in Go. [The order was later reversed](refresh-keeps-forged-receipt.md).

**Test.** "a client that has not heard of their replacement refuses a forgery, and proves a receipt for its vault", in `succession.test.ts`.

**Cost.** Two more requests, at most every 5 s while the provider runs. A vault whose packets are dropped waits 2 s for each receipt; one with no `providers` does not.
