package grants

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/width"

	"harbor/chain"
)

// currencyWord matches what may follow an amount: any word, since ledgers name their own, or a mark for a whole sum.
// It may end in one digit, as quill2 does. With more, or after fewer letters, it is rather part of an id or a date.
const currencyWord = `(?:[\p{L}\p{M}\p{Sc}]+|\p{L}{3,}[0-9]|/[-=])`

var (
	// ambiguous is a thousand times more in some countries than in others.
	ambiguous = regexp.MustCompile(`^\+?[1-9][0-9]{0,2}[.,][0-9]{3}$`)
	// spellings capture the whole part and the decimals, for each way of marking them.
	spellings = []*regexp.Regexp{
		regexp.MustCompile(`^([0-9]+|[1-9][0-9]{0,2}(?:,[0-9]{3})+)(?:\.([0-9]+))?$`),
		regexp.MustCompile(`^([0-9]+|[1-9][0-9]{0,2}(?:\.[0-9]{3})+)(?:,([0-9]+))?$`),
		regexp.MustCompile(`^([1-9][0-9]{0,2}(?:[\p{Zs}'’_][0-9]{3})+)(?:[.,]([0-9]+))?$`),
	}
	// grouped starts with a number that has commas for thousands, as in 1,500 or India's 1,50,000.
	grouped    = regexp.MustCompile(`^(\+?[1-9][0-9]{0,2}(?:,[0-9]{2}){0,7}(?:,[0-9]{3}){1,6})` + currencyWord + `?(?:$|[.,\p{Zs}])`)
	scientific = regexp.MustCompile(`^[0-9.,]+[eE][-+]?[0-9]+$`)
	numberLike = regexp.MustCompile(`^[-−+(]?[0-9][-+0-9.,'’_\p{Zs}eE)]*$`)
	// date matches what a title may hold beside its words.
	date = regexp.MustCompile(`^[0-9]{4}-[0-9]{2}-[0-9]{2}$`)
)

func looksLikeNumber(cell string) bool {
	return numberLike.MatchString(cell) && !date.MatchString(cell)
}

// parseAmount reads a whole number, with any grouping and zero decimals that leave it in no doubt.
func parseAmount(text string) (uint64, error) {
	// East Asian keyboards type digits and commas in full width.
	text = width.Fold.String(text)
	if amount, err := strconv.ParseUint(text, 10, 64); err == nil && amount <= chain.MaxAmount {
		return amount, nil
	}
	switch {
	case text == "":
		return 0, errors.New("the amount is missing")
	case strings.IndexAny(text, "-−(") == 0:
		return 0, fmt.Errorf("amount %s is negative", chain.Quote(text, 40))
	case ambiguous.MatchString(text):
		return 0, fmt.Errorf("amount %q is ambiguous, as its separator may mark thousands or decimals; write digits alone", text)
	case scientific.MatchString(text):
		return 0, fmt.Errorf("amount %s may have been rounded by the spreadsheet; format the column as plain numbers", chain.Quote(text, 40))
	}
	for _, spelling := range spellings {
		parts := spelling.FindStringSubmatch(strings.TrimPrefix(text, "+"))
		if parts == nil {
			continue
		}
		if strings.Trim(parts[2], "0") != "" {
			return 0, fmt.Errorf("amount %s is not a whole number", chain.Quote(text, 40))
		}
		// Some countries group digits by four.
		if len(parts[2]) > 2 {
			return 0, fmt.Errorf("amount %s is ambiguous, as its last separator may group digits or mark decimals; write digits alone", chain.Quote(text, 40))
		}
		amount, err := strconv.ParseUint(strings.Map(keepDigit, parts[1]), 10, 64)
		if err != nil || amount > chain.MaxAmount {
			return 0, fmt.Errorf("amount %s is over the limit of %d", chain.Quote(text, 40), chain.MaxAmount)
		}
		return amount, nil
	}
	return 0, fmt.Errorf("amount %s is not a whole number; write digits alone", chain.Quote(text, 40))
}

// zeroDecimals ends every amount that parseAmount takes and that has a decimal mark.
var zeroDecimals = regexp.MustCompile(`[.,]00?$`)

func hasPoint(amount string) bool { return zeroDecimals.MatchString(width.Fold.String(amount)) }

// ErrPoint is for an amount such as 1500.00 in a currency that is shown with decimals, where 1500 units are far less than that.
var ErrPoint = errors.New("the amount has a decimal mark, but this currency has decimals, and amounts count its smallest units; with 2 decimals, write 1500.00 as 150000")

func keepDigit(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}
