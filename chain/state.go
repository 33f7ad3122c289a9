package chain

import (
	"fmt"
	"math"
)

// StateTerms are the part of a ledger's terms that bounds and prices its state, from version 2 of the
// rules. They are kept apart from Terms, whose bytes clients of every release decode.
type StateTerms struct {
	// LimitMiB is the size past which the state takes no new entry. With 0 the ledger has the default:
	// DefaultStateLimitMiB, or twice the size that it started with if that is more.
	LimitMiB uint32 `json:"limit_mib"`
	// Price is what a transaction pays, besides the fee, for each whole KiB that it adds. It is burned.
	Price uint64 `json:"price"`
}

const (
	// DefaultStateLimitMiB has room for ten million balances.
	DefaultStateLimitMiB = 1024
	// MaxStateLimitMiB is the highest limit under the newest rules. It has room for 360 million balances, and a state
	// of that size fits a snapshot whatever its keys.
	MaxStateLimitMiB = 32 << 10
	// PricedBytes is how much growth costs one StateTerms.Price.
	PricedBytes = 1024
	// MaxStatePrice keeps the cost of any transaction's growth within an amount.
	MaxStatePrice = math.MaxUint32
)

// Check refuses terms that no ledger could have.
func (s StateTerms) Check() error {
	if s.Price > MaxStatePrice {
		return fmt.Errorf("the price of state is over the limit of %d", uint64(MaxStatePrice))
	}
	return nil
}

// HighestStateLimitMiB returns what a version of the rules allows.
func HighestStateLimitMiB(rules uint32) uint32 {
	switch {
	case rules < StrictRules:
		return math.MaxUint32
	case rules < ProvenRules:
		return 8 << 10
	}
	return MaxStateLimitMiB
}

// CheckLimit refuses a limit that no launch or vote may ask for under a version of the rules.
func (s StateTerms) CheckLimit(rules uint32) error {
	if highest := HighestStateLimitMiB(rules); s.LimitMiB > highest {
		return fmt.Errorf("the limit of state is at most %d MiB, not %d, since a larger state may not fit a snapshot", highest, s.LimitMiB)
	}
	return nil
}

// StateNotice tells a consumer of its new state terms. They travel in the fields of Terms, so that
// programs of every release can still follow the update log, and pass over the notice.
func StateNotice(ledger LedgerID, terms StateTerms) Notice {
	return Notice{Ledger: ledger, Kind: NoticeStateTerms, Terms: &Terms{Version: terms.LimitMiB, Fee: terms.Price}}
}

// StateTerms returns what a notice of StateNotice carries.
func (n *Notice) StateTerms() (terms StateTerms, carried bool) {
	if n.Kind != NoticeStateTerms || n.Terms == nil {
		return terms, false
	}
	return StateTerms{LimitMiB: n.Terms.Version, Price: n.Terms.Fee}, true
}
