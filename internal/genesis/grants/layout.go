package grants

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/width"

	"harbor/internal/genesis/firststate"
)

// The titles by which a header names the two columns. Only these make a row a header, so that a
// mistyped first row is refused and not dropped. The holder's titles count only where there is no
// account column, since a sheet often has a person's name beside the address.
var (
	accountTitles = []string{"account", "address", "wallet", "key"}
	holderTitles  = []string{"name", "owner", "holder", "recipient", "user", "to"}
	amountTitles  = []string{"amount", "balance", "funds", "value", "tokens"}
)

// A layout says which columns of a table matter, and how many it has.
type layout struct {
	account, amount, width int
	// header has no cells if the table has none.
	header row
}

// findLayout returns the layout and the rows that hold grants.
func findLayout(rows []row) (layout, []row, error) {
	for i, r := range rows[:min(len(rows), openingRows)] {
		accounts, amounts := columnsTitled(r, accountTitles), columnsTitled(r, amountTitles)
		if len(accounts) == 0 {
			accounts = columnsTitled(r, holderTitles)
		}
		if len(accounts) > 1 && len(amounts) > 0 || len(amounts) > 1 && len(accounts) > 0 {
			return layout{}, nil, fmt.Errorf("row %d: several columns could be the account or the amount; keep one of each", r.number)
		}
		if len(accounts) == 1 && len(amounts) == 1 {
			return layout{accounts[0], amounts[0], len(r.cells), r}, rows[i+1:], nil
		}
		if slices.ContainsFunc(r.cells, looksLikeNumber) {
			// This is a grant and no title, so what follows cannot be the header.
			break
		}
	}
	if len(rows) > 0 && strings.HasPrefix(rows[0].cell(0), "sep=") {
		rows = rows[1:]
	}
	margin := 0
	if len(rows) > 0 {
		margin = slices.IndexFunc(rows[0].cells, func(cell string) bool { return cell != "" })
		margin = min(margin, max(len(rows[0].cells)-2, 0))
	}
	return layout{margin, margin + 1, margin + 2, row{}}, rows, nil
}

func columnsTitled(r row, titles []string) (columns []int) {
	for column, cell := range r.cells {
		if slices.Contains(titles, strings.ToLower(cell)) {
			columns = append(columns, column)
		}
	}
	return columns
}

// memoTitle matches what exchanges call the text by which they credit a deposit, but no "memory" or "memorandum".
var memoTitle = regexp.MustCompile(`(?i)m[eé]\pM?mo(?:[^r]|ref|$)|(?:^|\PL)tag(?:\PL|$)|(?:dest|destination|deposit)\PL*tag`)

func (l layout) memoColumns() (columns []int) {
	for column, title := range l.header.cells {
		if memoTitle.MatchString(width.Fold.String(title)) {
			columns = append(columns, column)
		}
	}
	return columns
}

func (l layout) grant(r row, resolve Resolver) (firststate.Grant, error) {
	if len(r.cells) > l.width {
		return firststate.Grant{}, fmt.Errorf("there are %d columns, not %d; write amounts without separators, "+
			"and put a header such as account,amount,note above any other columns", len(r.cells), l.width)
	}
	if whole := l.splitAmount(r); whole != "" {
		return firststate.Grant{}, l.splitDoubt(r, whole)
	}
	grant, err := parseGrant(r.cell(l.account), r.cell(l.amount), resolve)
	if err != nil && r.number == 1 && !slices.ContainsFunc(r.cells, looksLikeNumber) {
		err = fmt.Errorf("%w (a header must have the titles account and amount)", err)
	}
	return grant, err
}

// splitAmount returns the cells from the amount on, if they may be one number that its own commas cut up.
func (l layout) splitAmount(r row) string {
	if l.amount+1 >= len(r.cells) {
		return ""
	}
	match := grouped.FindStringSubmatch(width.Fold.String(strings.Join(r.cells[l.amount:], ",")))
	// With another separator, or with quotation marks, the file does not hold that text.
	if match == nil || strings.ContainsAny(r.cells[l.amount], ",，") || !strings.Contains(withoutSpaces(width.Fold.String(string(r.text))), match[1]) {
		return ""
	}
	return match[1]
}

func (l layout) splitDoubt(r row, whole string) error {
	return fmt.Errorf("%q is ambiguous, as it may be one amount or several columns; "+
		"write the amount in digits alone, or put it in quotation marks if it is %s", whole, r.cell(l.amount))
}

func withoutSpaces(text string) string { return strings.Join(strings.Fields(text), "") }
