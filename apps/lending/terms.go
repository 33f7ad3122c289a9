package lending

import (
	"errors"

	"harbor/app"
	"harbor/chain"
)

// Terms are fixed by a ledger's first state.
type Terms struct {
	// Limit is the share of a deposit that may be owed.
	Limit chain.Fraction `json:"limit"`
	// Rate is the simple interest on the principal for a year of 365 days.
	Rate chain.Fraction `json:"rate"`
	// Bonus is what a liquidator takes from the deposit beyond what it repaid.
	Bonus chain.Fraction `json:"bonus"`
	// Treasury receives the interest that is paid.
	Treasury chain.Address `json:"treasury,omitzero"`
}

// DefaultTerms hold on a ledger whose first state sets none.
func DefaultTerms() Terms { return Terms{Limit: 50 * chain.Percent, Bonus: 5 * chain.Percent} }

// A choice has the bytes of a pointer to Terms, and takes no allocation to read.
type choice struct {
	Made  bool
	Terms Terms
}

var chosenTerms = app.NewCell[choice]("terms")

// SetTerms puts terms in a first state. It needs the Store itself, so no transaction can call it.
func SetTerms(store app.Store, terms Terms) error {
	switch {
	case max(terms.Limit, terms.Rate, terms.Bonus) > chain.Whole:
		return errors.New("the loan limit, the interest rate and the bonus must each be at most 100%")
	case terms.Rate > 0 && terms.Treasury.IsZero():
		return errors.New("a ledger that charges interest needs a treasury to receive it")
	}
	chosenTerms.Set(app.NewRun(store).Context(app.Namespace, app.Moment{}), choice{true, terms})
	return nil
}

func termsOf(s app.State) Terms {
	if chosen := chosenTerms.Get(s); chosen.Made {
		return chosen.Terms
	}
	return DefaultTerms()
}
