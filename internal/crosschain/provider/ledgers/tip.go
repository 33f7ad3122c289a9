package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// A Tip is the newest header that the provider has read of a consumer. Its signers were liable then, so
// it can be believed for ever. The ledger may have later blocks. Once an End has a hash, that block is the tip for good.
type Tip struct {
	Height uint64     `json:"height"`
	Hash   chain.Hash `json:"hash"`
}

// tips are kept from version 4 of the rules.
var tips = app.NewMap[chain.LedgerID, Tip]("tip")

// TipOf returns a ledger's tip, which is zero if the provider has none.
func TipOf(s app.State, id chain.LedgerID) Tip {
	tip, _ := tips.Get(s, id)
	return tip
}

// SetTip records the header that the ledger's Inbox has just reached.
func (r *Record) SetTip(c *app.Context, header *chain.Header) {
	if c.Rules >= chain.StrictRules && !EndOf(&c.View, r.ID).fixesTip() {
		tips.Set(c, r.ID, Tip{header.Height, header.Hash()})
	}
}

// ReadThrough returns the height up to which the ledger's headers are no news. A header that was read
// under older rules left no tip, and a ledger that has stopped has no other, so that one is news once more.
func (r *Record) ReadThrough(v *app.View) uint64 {
	if v.Rules >= chain.StrictRules && r.Inbox.Height > 0 && !tips.Has(v, r.ID) {
		return r.Inbox.Height - 1
	}
	return r.Inbox.Height
}

// IsRead reports whether the provider takes the ledger's packets. Those of a retired one count for their
// header and their reports, as long as their signers are liable.
func (r *Record) IsRead(rules uint32) bool {
	return r.IsSecured() || r.State == Retired && rules >= chain.StrictRules
}
