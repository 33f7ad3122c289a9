package grants

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/width"

	"harbor/chain"
)

var (
	// wordStart matches the letters around the start of a word in a title such as NetAmount or USDValue.
	wordStart = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	// moneyTitle matches a title's words, in lower case and with spaces between, if they suggest that the column has the
	// amounts. Words such as "payment" count only at the end, since "Payment id" and "Due date" are something else.
	moneyTitle = regexp.MustCompile(`amount|payout|\b(?:net)?(?:net|total|` + strings.Join(amountTitles, "|") + `)\b|` +
		`\b(?:net|to)?(?:pay|payment|payable|due|owed)$`)
	// dayFirst is a date that would pass for a quantity.
	dayFirst = regexp.MustCompile(`^[0-9]{1,2}[-.][0-9]{1,2}[-.][0-9]{2,4}$`)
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
	return fmt.Errorf("row %d: the %s could be in column %d, %s, or in column %d, %s; %s",
		l.header.number, what, chosen+1, chain.Quote(l.header.cell(chosen), 40), rival+1, chain.Quote(l.header.cell(rival), 40), advice)
}

// rivalsAmount needs both a title and numbers against the title amount. Against a vaguer one, such as balance, either is enough.
func (l layout) rivalsAmount(column int, rows []row) bool {
	isTitled := speaksOfMoney(l.header.cell(column))
	if isPlain := strings.EqualFold(l.header.cell(l.amount), "amount"); isPlain != isTitled {
		return isTitled
	}
	return holdsNumbers(column, rows)
}

func holdsNumbers(column int, rows []row) bool {
	return slices.ContainsFunc(rows, func(r row) bool {
		cell := width.Fold.String(r.cell(column))
		return quantity.MatchString(cell) && !date.MatchString(cell) && !dayFirst.MatchString(cell)
	})
}

// speaksOfMoney reads what is in brackets, such as a unit, as a title of its own.
func speaksOfMoney(title string) bool {
	return slices.ContainsFunc(strings.Split(title, "("), func(part string) bool {
		words := strings.FieldsFunc(wordStart.ReplaceAllString(part, "$1$3 $2$4"), func(r rune) bool { return !unicode.IsLetter(r) })
		matches := func(words []string) bool { return moneyTitle.MatchString(strings.ToLower(strings.Join(words, " "))) }
		return matches(words) || matches(withoutUnit(words, part))
	})
}

// withoutUnit drops a currency from the end of a title's words. A ledger's own is known only by its capitals.
func withoutUnit(words []string, title string) []string {
	if len(words) == 0 {
		return nil
	}
	last := words[len(words)-1]
	standsOut := len(last) >= 3 && last == strings.ToUpper(last) && title != strings.ToUpper(title)
	if _, err := currency.ParseISO(last); err != nil && !standsOut {
		return words
	}
	return slices.DeleteFunc(slices.Clone(words[:len(words)-1]), func(word string) bool { return strings.EqualFold(word, "in") })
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
