# A row with a comma too many, or a cell too few, paid another column's number

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Under `account,name,invoice,amount,note`, the row `bob,Acme, Inc.,7002,250,` paid 7,002. A row that lacked a cell was paid from the column after. `--fund-file` has the same reader.

**Cause.** Empty cells at a row's end were dropped before its cells were counted, and a short row was always accepted.

**Fix.** If any column but the amounts holds a number in any row, every row must have exactly as many cells as the header's line, empty ones included. In other tables a shift can
bring no wrong number, so `alice,100` under `account,amount,note` still passes.

**Test.** `TestARowWhoseCellsMayHaveShiftedIsRefused`. `TestUnevenRowsAreReadIfOnlyTheAmountsAreNumbers` holds the other side.

**Cost.** A table with invoice numbers, whose rows leave out their last empty cells, is refused until the separators are added. That does not change its rows, so an unfinished batch goes on.

**What remains.** Two slips that cancel leave the count right: `alice,12,50` or `alice,1,0000` under `account,amount,note` reads as an amount and a note.
So does a row that lacks its amount, if no other row shows that the next column holds numbers.
