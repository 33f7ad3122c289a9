# A receipt without its memo and body still verified

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it showed.** `receipt verify` accepted a receipt from which both `memo` and `transaction_body` were removed, and reported no memo. So did TypeScript.

**Cause.** A result committed to the transaction's id alone, and a receipt has the signed bytes only if there is a memo. A stripped receipt had just the form of one that never had a memo.

**Fix.** From version 4 of the rules, the result of a transaction with a memo ends with the event `tx:memo`, whether it succeeded or failed. Both clients refuse a receipt that has this event and no memo,
and the event cannot be removed without breaking the proof. It names no account, so no account's events or history show it. Applications cannot emit it.

| Cure | Why not |
| --- | --- |
| Put the body in every receipt, and require it | Every receipt without a memo that users hold today would stop verifying |
| Require it only for new blocks | Released clients write receipts of new blocks without a body, and refuse a body without a memo |
| Ask a node for the transaction | The verdict would depend on whether a node answers and keeps the block |
| A new field in the result | Released clients could not hash or decode such a result. An event of a new kind is only data to them |

The first look at this bug weighed only the first three, and left it open.

**What no fix can reach.** A block under older rules holds nothing on the receipt's path but the id, which is a hash. Its stripped receipt differs from a whole one without a memo only in that hash's
preimage, so an offline check cannot refuse one and accept the other.

**Test.** `TestAReceiptWithoutItsMemoAndBodyIsRefused` failed without the fix. `TestAMemoLeavesNoEventUnderOlderRules` guards replay, and `web/client/test/devnet.test.ts` has TypeScript's case.
The audit and the witness allow a failed transaction this event only if it has a memo.

**Cost.** 51 bytes of results for each transaction with a memo, and no work or fee. A program that compares such a receipt's whole list of events sees one more, at the end.
