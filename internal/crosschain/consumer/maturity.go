package consumer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

const (
	// maturityBlocks caps the blocks that must follow a mark. Counting blocks as well as time keeps
	// an outage from using up the period in which evidence can be recorded.
	maturityBlocks = 600
	// marksPerPeriod bounds the state: at most this many marks wait for time, and maturityBlocks for
	// blocks. A P that comes sooner after the last mark is covered by the next one, so it matures up
	// to a thousandth of the period late, and never early.
	marksPerPeriod = 1024
)

// A mark is a block signed by the set of some P, from which that P and all before it mature.
type mark struct {
	Height uint64
	Time   chain.Time
}

var marks = app.NewMap[uint64, mark]("marks")

// mature marks the P that signs this block, and acknowledges the marks that are old enough.
func (p *progress) mature(b *ledger.Block) {
	period, interval := p.Settings.MaturityPeriod, p.Settings.BlockInterval
	if signedBy := b.Previous.NextProviderHeight; signedBy > p.Marked && b.Time.Since(p.MarkedAt) >= period/marksPerPeriod {
		p.Marked, p.MarkedAt = signedBy, b.Time
		marks.Set(b.Context, signedBy, mark{b.Height, b.Time})
	}
	blocks := min(uint64((period+interval-1)/interval), maturityBlocks)
	for providerHeight, m := range marks.All(b) {
		if b.Time.Since(m.Time) < period || b.Height-m.Height < blocks {
			break
		}
		p.MaturedThrough = providerHeight
		marks.Delete(b.Context, providerHeight)
	}
}
