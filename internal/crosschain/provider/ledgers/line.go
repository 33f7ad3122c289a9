package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// A line is a ledger and its successors, which have one currency and one place in every transfer. It is
// named by its first ledger, so only successors need a record.

type claim struct {
	chain.Succession
	Predecessor chain.LedgerID
}

var (
	claims = app.NewMap[chain.LedgerID, claim]("succession")
	heirs  = app.NewMap[chain.Asset, chain.LedgerID]("heir")
	// handovers has the predecessor's last block that a successor's first state includes, from version 3 of the rules.
	handovers = app.NewMap[chain.LedgerID, uint64]("handover")
)

// SuccessionOf returns what a ledger takes over, or asks to. It is zero for the first of a line.
func SuccessionOf(s app.State, id chain.LedgerID) chain.Succession {
	claimed, _ := claims.Get(s, id)
	return claimed.Succession
}

// CurrencyOf returns the line of a ledger.
func CurrencyOf(s app.State, id chain.LedgerID) chain.Asset {
	if claimed, found := claims.Get(s, id); found {
		return claimed.Currency
	}
	return id
}

// Heir returns the newest ledger of a line that has launched.
func Heir(s app.State, line chain.Asset) (*Record, error) { return Get(s, heirID(s, line)) }

func heirID(s app.State, line chain.Asset) chain.LedgerID {
	if id, found := heirs.Get(s, line); found {
		return id
	}
	return line
}

// Predecessor returns the ledger that this one has succeeded, or asks to.
func (r *Record) Predecessor(s app.State) (id chain.LedgerID, found bool) {
	claimed, found := claims.Get(s, r.ID)
	return claimed.Predecessor, found
}

// Successor returns the ledger that has succeeded this one.
func (r *Record) Successor(s app.State) (id chain.LedgerID, found bool) {
	for id = heirID(s, CurrencyOf(s, r.ID)); id > r.ID; {
		claimed, _ := claims.Get(s, id)
		if claimed.Predecessor == r.ID {
			return id, true
		}
		id = claimed.Predecessor
	}
	return 0, false
}

// HandoverTo returns the height at which a successor's first state was exported, if its launch said.
func HandoverTo(s app.State, successor chain.LedgerID) (height uint64, given bool) {
	return handovers.Get(s, successor)
}

// Claim records that a launch is to succeed the newest ledger of a line, from that one's state at a height.
func (r *Record) Claim(c *app.Context, succession chain.Succession, height uint64) {
	predecessor := heirID(c, succession.Currency)
	claims.Set(c, r.ID, claim{succession, predecessor})
	if height > 0 || c.Rules >= chain.StrictRules && isUnread(c, predecessor) {
		handovers.Set(c, r.ID, height)
	}
}

// isUnread reports whether the provider has seen no block of a ledger. Only then can a handover at height 0 be true.
func isUnread(s app.State, id chain.LedgerID) bool {
	r, _ := records.Get(s, id)
	return r.Inbox.Height == 0
}

// isForestalled reports whether another launch has taken over what this one claims.
func (r *Record) isForestalled(s app.State) bool {
	claimed, found := claims.Get(s, r.ID)
	return found && heirID(s, claimed.Currency) != claimed.Predecessor
}

func (r *Record) takeOver(c *app.Context) {
	if claimed, found := claims.Get(c, r.ID); found {
		heirs.Set(c, claimed.Currency, r.ID)
	}
}
