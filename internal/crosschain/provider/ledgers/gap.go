package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// blockGaps has an entry for each ledger that makes quick blocks, or has made them.
var blockGaps = app.NewMap[chain.LedgerID, chain.Duration]("block-gap")

// BlockGap returns the ledger's term of that name, or 0 if it makes no quick blocks.
func (r *Record) BlockGap(v *app.View) (gap chain.Duration) {
	// A node that lacks these rules would not prove the read.
	if v.Rules >= chain.ProvenRules {
		gap, _ = blockGaps.Get(v, r.ID)
	}
	return gap
}

// SetBlockGap records a launch's gap.
func (r *Record) SetBlockGap(c *app.Context, gap chain.Duration) {
	if gap > 0 {
		blockGaps.Set(c, r.ID, gap)
	}
}

// ChangeBlockGap gives the ledger a new gap, and returns the notice that tells it so.
func (r *Record) ChangeBlockGap(c *app.Context, gap chain.Duration) chain.Notice {
	blockGaps.Set(c, r.ID, gap)
	c.Emit(chain.Event{Kind: EventTerms, Subject: r.Name})
	return chain.GapNotice(r.ID, gap)
}

func (r *Record) forgetBlockGap(c *app.Context) {
	if r.BlockGap(&c.View) > 0 {
		blockGaps.Delete(c, r.ID)
	}
}
