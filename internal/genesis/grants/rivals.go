package grants

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/width"

	"harbor/chain"
)

var (
	// moneyWords, in a longer title, suggest that the column has the amounts.
	moneyWords = append([]string{"amounts", "payout", "payouts", "net", "total"}, amountTitles...)
	// quantity is a number, with or without a currency's sign or name on either side.
	quantity = regexp.MustCompile(`^(?:\p{L}*\p{Sc}\p{Zs}?|\p{L}+\p{Zs})?[-−+(]?[0-9][-+0-9.,'’_\p{Zs}eE)]*(?:\p{Sc}|\p{L}+)?$`)
)

// checkRivals refuses a table in which a person could take another column for the accounts or the amounts.
func (l layout) checkRivals(rows []row, resolve Resolver) error {
	for column := range l.header.cells {
		if column == l.account || column == l.amount {
			continue
		}
		if l.rivalsAmount(column, rows) {
			return l.doubt("amount", l.amount, column, "give the one that is meant the title amount, and remove the other")
		}
		if l.rivalsAccount(column, rows, resolve) {
			return l.doubt("account", l.account, column, "remove the one that is not meant")
		}
	}
	return nil
}

func (l layout) doubt(what string, chosen, rival int, advice string) error {
	return fmt.Errorf("row %d: the %s could be in column %d, %.40q, or in column %d, %.40q; %s",
		l.header.number, what, chosen+1, l.header.cell(chosen), rival+1, l.header.cell(rival), advice)
}

// rivalsAmount needs both a title and numbers against the title amount. Against a vaguer one, such as balance, either is enough.
func (l layout) rivalsAmount(column int, rows []row) bool {
	words := strings.FieldsFunc(strings.ToLower(l.header.cell(column)), func(r rune) bool { return !unicode.IsLetter(r) })
	isTitled := slices.ContainsFunc(words, func(word string) bool { return slices.Contains(moneyWords, word) })
	if isPlain := strings.EqualFold(l.header.cell(l.amount), "amount"); isPlain != isTitled {
		return isTitled
	}
	return slices.ContainsFunc(rows, func(r row) bool {
		cell := width.Fold.String(r.cell(column))
		return quantity.MatchString(cell) && !date.MatchString(cell)
	})
}

// rivalsAccount reports whether a column names another account than its row's. A key's name costs a look-up, so
// below the opening rows only addresses count.
func (l layout) rivalsAccount(column int, rows []row, resolve Resolver) bool {
	for i, r := range rows {
		if r.cell(column) == "" {
			continue
		}
		if _, err := chain.ParseAddress(r.cell(column)); err != nil && i >= openingRows {
			continue
		}
		if other, err := resolve(r.cell(column)); err == nil {
			if own, err := resolve(r.cell(l.account)); err == nil && own != other {
				return true
			}
		}
	}
	return false
}
