package chain

import (
	"fmt"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
)

// MaxAmount bounds every amount and every ledger's supply, so that JSON numbers are exact and
// the sum of two amounts cannot overflow.
const MaxAmount uint64 = 1<<53 - 1

// CheckAmount refuses an amount of nothing and one past MaxAmount.
func CheckAmount(amount uint64) error {
	if amount == 0 || amount > MaxAmount {
		return fmt.Errorf("amount %d is not between 1 and %d", amount, MaxAmount)
	}
	return nil
}

// A Fraction is a share in parts per million. Its text form is a percentage.
type Fraction uint32

// The usual sizes of a Fraction.
const (
	Percent Fraction = 10_000
	Whole            = 100 * Percent
)

// Of returns floor(f × amount) without overflow. A fraction above Whole counts as Whole.
func (f Fraction) Of(amount uint64) uint64 {
	high, low := bits.Mul64(amount, uint64(min(f, Whole)))
	share, _ := bits.Div64(high, low, uint64(Whole))
	return share
}

func (f Fraction) String() string {
	return strconv.FormatFloat(float64(f)/float64(Percent), 'f', -1, 64) + "%"
}

// MarshalText writes the fraction as a percentage.
func (f Fraction) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

var percentage = regexp.MustCompile(`^[0-9]{1,3}(\.[0-9]{1,4})?%$`)

// UnmarshalText reads a percentage such as "5%" or "0.01%".
func (f *Fraction) UnmarshalText(text []byte) error {
	if percentage.Match(text) {
		whole, decimals, _ := strings.Cut(strings.TrimSuffix(string(text), "%"), ".")
		if parts, _ := strconv.ParseUint(whole+(decimals + "0000")[:4], 10, 64); parts <= uint64(Whole) {
			*f = Fraction(parts)
			return nil
		}
	}
	return fmt.Errorf("%q is not a percentage from 0%% to 100%% with at most four decimals", text)
}
