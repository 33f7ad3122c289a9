# A row with a comma too many, or a cell too few, paid another column's number

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Under `account,name,invoice,amount,note`, the row `bob,Acme, Inc.,7002,250,` paid 7,002. A row that lacked a cell was paid from the column after. `--fund-file` has the same reader.

**Cause.** Empty cells at a row's end were dropped before its cells were counted, and a short row was always accepted.

**Fix.** If any column but the amounts holds a number in any row, every row must have exactly as many cells as the header's line, empty ones included. In other tables a shift can
bring no wrong number, so `alice,100` under `account,amount,note` still passes.

**Test.** `TestARowWhoseCellsMayHaveShiftedIsRefused`. `TestUnevenRowsAreReadIfOnlyTheAmountsAreNumbers` holds the other side.

**Cost.** A table with invoice numbers, whose rows leave out their last empty cells, is refused until the separators are added. That does not change its rows, so an unfinished batch goes on.

## Two slips that cancel

`alice,12,50` and `alice,1,0000` under `account,amount,note` have a comma too many and no note, so the count is right. They paid 12 and 1. Now a bare number after the amount is refused
under a title for words, such as `note` or `memo`. Quotation marks around either cell settle it. `TestANoteThatMayBeTheRestOfItsAmountIsRefused` failed before.

`Pay USD` was no [rival of `amount`](batch-pays-gross-beside-netamount.md), since `pay` counts only as a title's last word. A currency after it is now passed over: an ISO code, or a word that stands out in capitals.

**Cost.** Invoice numbers under `note` or `Payment REF` are refused until the column is renamed.

## A currency after the decimals

An independent tester (a model), in the same area, found that `bob,12,50 €` under `account,amount,note` still paid 12, as did `bob,12,50` under `details` or `name`. The check knew only bare numbers, and not those titles.
It now also refuses a number with a currency's sign, an ISO code, a word in capitals or a common name such as `kr` after it. The new cases are in the same test, which failed before.

**Cost.** A note such as `50 €` or `3 PCS` needs quotation marks. `50 days` passes, and so does a number under `reference`, which is its usual content.

## What has no fix

Under `account,amount,invoice`, the row `alice,12,50` is also the correct way to pay 12 for invoice 50. And `alice,7002`, which lacks its amount, is the correct way to pay 7,002,
if no other row shows that the next column holds numbers. No reader can refuse the one and accept the other.
