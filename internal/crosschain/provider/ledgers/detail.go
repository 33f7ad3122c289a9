package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// These are apart from Record, whose bytes clients of every release decode, and begin with version 2
// of the rules.
var (
	stateTerms = app.NewMap[chain.LedgerID, chain.StateTerms]("state-terms")
	// lapsedNames holds each name under which a launch has lapsed or been outbid.
	lapsedNames = app.NewMap[string, struct{}]("lapsed-name")
)

// StateTerms returns the limit and the price of the ledger's state.
func (r *Record) StateTerms(s app.State) chain.StateTerms {
	terms, _ := stateTerms.Get(s, r.ID)
	return terms
}

// SetStateTerms records them.
func (r *Record) SetStateTerms(c *app.Context, terms chain.StateTerms) {
	if c.Rules >= 2 {
		stateTerms.Set(c, r.ID, terms)
	}
}

// ChangeStateTerms gives the ledger new state terms, and returns the notice that tells it so.
func (r *Record) ChangeStateTerms(c *app.Context, terms chain.StateTerms) chain.Notice {
	r.SetStateTerms(c, terms)
	c.Emit(chain.Event{Kind: EventTerms, Subject: r.Name})
	return chain.StateNotice(r.ID, terms)
}

// IsContested reports whether another launch may have waited under this one's name before it. The
// name then does not say which of them an operator has inspected.
func (r *Record) IsContested(s app.State) bool {
	if stateTerms.Has(s, r.ID) {
		return lapsedNames.Has(s, r.Name)
	}
	// Under the first rules, all that a lapsed launch left was a gap in the ids.
	next := chain.ProviderID
	for id := range records.All(s) {
		if id != next || id == r.ID {
			return id != next
		}
		next++
	}
	return false
}
