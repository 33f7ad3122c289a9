package grants

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/width"
)

var (
	// noteTitle matches the title of a column for words, which rows often leave out.
	noteTitle = regexp.MustCompile(`(?i)note|memo|comment|remark|description|message|purpose|reason|detail|\bname\b`)
	// amountTail is what a decimal comma or a misplaced one cuts off an amount. A currency's name may hold digits, hyphens
	// and dots, but only after a space, or every id that starts with a digit would match.
	amountTail = regexp.MustCompile(`^[0-9]+(?:\.[0-9]+)?(?:\p{Zs}*(?:` + currencyWord + `\.?)?|\p{Zs}+\p{L}[-.0-9\p{L}]*)$`)
	ordinal    = regexp.MustCompile(`^[0-9]+(?:st|nd|rd|th)$`)
)

// mayEndAmount reports whether a cell is a number, alone or with a currency after it.
func mayEndAmount(cell string) bool {
	cell = width.Fold.String(cell)
	return amountTail.MatchString(cell) && !ordinal.MatchString(cell)
}

// checkNotes refuses a number or a sum as the note after an amount. A row that has a comma in its amount and leaves
// out its note, such as alice,12,50, has the right number of cells.
func (l layout) checkNotes(rows []row) error {
	if !noteTitle.MatchString(l.header.cell(l.amount + 1)) {
		return nil
	}
	for _, r := range rows {
		note := r.cell(l.amount + 1)
		// With another separator, or with quotation marks, the file does not hold that text.
		if whole := r.cell(l.amount) + "," + note; mayEndAmount(note) && strings.Contains(withoutSpaces(string(r.text)), withoutSpaces(whole)) {
			return fmt.Errorf("row %d: %w", r.number, l.splitDoubt(r, whole))
		}
	}
	return nil
}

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
