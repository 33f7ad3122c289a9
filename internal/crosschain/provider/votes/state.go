package votes

import (
	"fmt"
	"strconv"

	"harbor/chain"
)

// The names by which a motion with Terms changes that ledger's chain.StateTerms, in its Settings.
const (
	StateLimit = "state_limit_mib"
	StatePrice = "state_price"
)

// ChangesState reports whether the motion changes the limit or the price of a ledger's state, or its block gap.
func (m Motion) ChangesState() bool { return m.Terms != nil && len(m.Settings) > 0 }

// AmendState returns a ledger's state terms after the motion, or the reason why they could not stand.
func (m Motion) AmendState(terms chain.StateTerms) (chain.StateTerms, error) {
	for _, change := range m.Settings {
		value, err := strconv.ParseUint(change.Value, 10, 32)
		switch {
		case change.Name == BlockGap:
		case err != nil:
			return terms, fmt.Errorf("%s must be a whole number below 2^32, not %q", change.Name, change.Value)
		case change.Name == StateLimit:
			terms.LimitMiB = uint32(value)
		case change.Name == StatePrice:
			terms.Price = value
		default:
			return terms, fmt.Errorf("a ledger's terms have no %q; they have %s, %s and %s", change.Name, StateLimit, StatePrice, BlockGap)
		}
	}
	return terms, nil
}
