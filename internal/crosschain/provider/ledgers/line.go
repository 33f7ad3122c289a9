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
func (r *Record) Claim(c *app.Context, succession chain.Succession, height uint64) error {
	predecessor := heirID(c, succession.Currency)
	end := EndOf(&c.View, predecessor)
	if end != nil && end.Height != height {
		return ErrEnded.Because("the ledger ended at block %d, and this state is from block %d; export it again", end.Height, height)
	}
	claims.Set(c, r.ID, claim{succession, predecessor})
	if height > 0 || end != nil || c.Rules >= chain.StrictRules && isUnread(c, predecessor) {
		handovers.Set(c, r.ID, height)
	}
	return nil
}

// isUnread reports whether the provider has seen no block of a ledger. Only then can a handover at height 0 be true.
func isUnread(s app.State, id chain.LedgerID) bool {
	r, _ := records.Get(s, id)
	return r.Inbox.Height == 0
}

// isForestalled reports whether the ledger that this launch claims has been taken over by another, or has ended at another block.
func (r *Record) isForestalled(c *app.Context) bool {
	claimed, found := claims.Get(c, r.ID)
	if !found || heirID(c, claimed.Currency) != claimed.Predecessor {
		return found
	}
	end := EndOf(&c.View, claimed.Predecessor)
	if end == nil {
		return false
	}
	height, given := HandoverTo(c, r.ID)
	return !given || height != end.Height
}

// takeOver makes a successor the heir of its line. If its predecessor's end is still open, the quorum that approved it has decided that too.
func (r *Record) takeOver(c *app.Context) {
	claimed, found := claims.Get(c, r.ID)
	if !found {
		return
	}
	if predecessor, _ := Get(c, claimed.Predecessor); c.Rules >= chain.ProvenRules && predecessor.AwaitsEnd(&c.View) {
		predecessor.recordHandover(c, r.ID)
		predecessor.freeSlot(c)
	}
	heirs.Set(c, claimed.Currency, r.ID)
	if c.Rules >= chain.GuardedRules {
		r.inheritOwner(c)
	}
}
