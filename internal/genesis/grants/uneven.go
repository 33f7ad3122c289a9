package grants

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

var (
	// noteTitle matches the title of a column for words, which rows often leave out.
	noteTitle = regexp.MustCompile(`(?i)note|memo|comment|remark|description|message|purpose|reason|detail|\bname\b`)
	// amountTail is what a decimal comma or a misplaced one cuts off an amount. It captures a word after that.
	amountTail = regexp.MustCompile(`^[0-9]+(?:\.[0-9]+)?\p{Zs}*(?:\p{L}*\p{Sc}\p{L}*|(\p{L}+)\.?)?$`)
	// currencyName matches a ledger's own currency by its capitals, and common ones that are written after an amount.
	currencyName = regexp.MustCompile(`^(?:\p{Lu}{3,}|(?i:euros?|dollars?|pounds?|francs?|fr|kr|zł|kč|ft|lei|tl|руб|грн))$`)
)

// mayEndAmount reports whether a cell is a number, alone or with a currency after it.
func mayEndAmount(cell string) bool {
	parts := amountTail.FindStringSubmatch(cell)
	if parts == nil {
		return false
	}
	_, err := currency.ParseISO(parts[1])
	return err == nil || parts[1] == "" || currencyName.MatchString(parts[1])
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
