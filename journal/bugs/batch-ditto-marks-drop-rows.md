# Ditto marks in a batch's notes left rows unpaid

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** Four of five rows had a bare `"` as their note. The command paid three rows, and said that all were paid.

**Cause.** In CSV all that lies between two such marks is one cell, line breaks included. The cell was in a column that is ignored.

**Fix.** `checkJoined` looks at each line of a row that takes several, the header's too. If another line than the row's own reads as a row, the file is refused. A line does so if
it names an account in the accounts' column, or if it has every column and a number for the amount. The second keeps a mistyped account from being dropped. `--fund-file` has the same reader.

Refusing every cell with a line break would be simpler, but spreadsheets save postal addresses so. Looking only at a cell's later lines would miss a ditto mark before the account, which hides the first.

**Test.** `TestQuotationMarksThatWouldHideARowAreRefused`. `TestOtherColumnsThatLeaveNoDoubtAreIgnored` has notes of several lines.

**Cost.** A true note is refused if one of its lines looks like a row, such as a key's name alone.
