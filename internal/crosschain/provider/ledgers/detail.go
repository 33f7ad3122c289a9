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
	// unnamedUntil is when the last launch would have lapsed that went under the first rules, which kept no name.
	unnamedUntil = app.NewCell[chain.Time]("unnamed-until")
)

// StateTerms returns the limit and the price of the ledger's state.
func (r *Record) StateTerms(s app.State) chain.StateTerms {
	terms, _ := stateTerms.Get(s, r.ID)
	return terms
}

// SetStateTerms records them.
func (r *Record) SetStateTerms(c *app.Context, terms chain.StateTerms) {
	if c.Rules >= chain.AssetRules {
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
	return hasGapBelow(s, r.ID)
}

// hasGapBelow reports whether a launch with a lower id has lapsed. Under the first rules, it left nothing else.
func hasGapBelow(s app.State, end chain.LedgerID) bool {
	next := chain.ProviderID
	for id := range records.Keys(s) {
		if id != next || id >= end {
			break
		}
		next++
	}
	return next < end
}

// NoteUnnamedLapses runs as the provider leaves the first rules. If a launch has gone, any name may have
// been its name, for as long as an operator could think that it still waits.
func NoteUnnamedLapses(c *app.Context, settings *chain.Settings) {
	if hasGapBelow(c, lastID.Get(c)+1) {
		unnamedUntil.Set(c, lapseOf(c, settings))
	}
}
