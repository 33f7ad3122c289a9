# A cheap transaction that deleted large values ran a node out of memory

Found by an independent tester (a model).

## How it showed

A transaction of 1,378 units deleted up to 1,050 values of 950 KB, and then failed. Sixteen held a ledger for 35 s, and on a fuller state one killed the node.

## The cause

A write paid for its new value only. But the old value is copied for the undo, and written back if the transaction fails.

## The fix

From version 6 of the rules, a write also pays for the bytes by which it shrinks a value, at the price of a read. The charge comes after the undo is recorded, since it may panic.

- One value costs at most half a transaction's work, so the largest can still be deleted.
- Bytes that the transaction has read are set against it. A plain charge for the larger value would have broken handlers that read a value of 600 KB and then delete it.

## Tests

`TestRemovingAValueCostsAsMuchAsReadingItButOnlyOnce`, which also holds version 5 to its old prices.

## The cost

A transaction can remove about 9 MB, with the [second budget](old-module-stops-at-rules-6.md) that was added later. That goes for native applications too. A handler that removes more must do so in parts.
