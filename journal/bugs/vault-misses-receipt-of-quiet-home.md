# The steps for an old receipt failed if the online home had not heard of the change

**Found by.** An independent tester (a model), while testing [old receipts offline](gap-vault-cannot-verify-old-receipt.md).

**How it showed.** A home that was last used before the validators changed verified a receipt and exported its network file. The vault refused the receipt, and advised those same steps.

**Cause.** The home's old checkpoint accepted the receipt at once, so no hash was kept. The export then moved the checkpoint.

**Fix.** `receipt verify` calls `VerifyReceiptAnew`. After a first good verdict it moves the checkpoint to the provider's newest block, if a node answers within 1.2 s, and verifies again. That keeps the hash, and also
refuses what only the old checkpoint would accept. If nodes do not answer, the first verdict stands. A Go program that uses `VerifyReceipt` reads the provider's newest header first. TypeScript's [does that itself](ts-receipt-from-old-checkpoint.md). [The order was later reversed](refresh-keeps-forged-receipt.md).

| Other way | Why not |
| --- | --- |
| Keep the hash of every receipt | A busy home would fill the 1,024 places in 17 minutes, and push out the old blocks that need them |
| Give the whole refresh 1.2 s | It was written first. Proving a set that has moved takes several requests, so only the first contact is now brief |

**Test.** `TestAHomeThatHasNotHeardOfNewValidatorsProvesAReceiptForItsVault`. The tester's script passes.

**Cost.** Two more requests for each `receipt verify`. A vault whose connections are refused loses no time, and one whose packets are dropped waits 1.2 s.
