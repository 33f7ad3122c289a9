package grants

import (
	"fmt"
	"slices"
)

// checkEven refuses a row with more or fewer cells than the header, since a stray or missing separator moves the cells
// after it. If only the amounts are numbers, no other can take an amount's place, and rows may end where they like.
func (l layout) checkEven(rows []row) error {
	i := slices.IndexFunc(rows, func(r row) bool { return r.written != l.header.written })
	if i < 0 {
		return nil
	}
	for column := range l.header.cells {
		if column != l.account && column != l.amount && holdsNumbers(column, rows) {
			return fmt.Errorf("row %d: there are %d columns, not %d, so the amount could be another column's number; "+
				"give every row as many separators as the header, also for empty cells, and put a cell that holds one in quotation marks",
				rows[i].number, rows[i].written, l.header.written)
		}
	}
	return nil
}
