# A receipt without its memo and body still verifies

This bug is open.

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it shows.** `receipt verify` accepts a receipt from which both `memo` and `transaction_body` were removed. It then reports no memo. A memo cannot be added or changed.

**Cause.** A result commits to the transaction's id alone, and a receipt has the signed bytes only if there is a memo. A stripped receipt has just the form of one that never had a memo.

These cures were weighed by reading, and none was built:

| Cure | Why not |
| --- | --- |
| Put the body in every receipt, and require it | Every receipt without a memo that users hold today would stop verifying |
| Require it only for new blocks | A header does not name its version of the rules, and released clients write receipts of new blocks without a body. They also refuse a body without a memo |
| Ask a node for the transaction | The verdict would depend on whether a node answers and keeps the block, and offline it would stay as it is |

**Test.** `TestAReceiptWithoutItsMemoAndBodyIsRefused` is expected to fail. The manual states the limit.
