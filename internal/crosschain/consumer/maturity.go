package consumer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// marksPerPeriod bounds the state: at most this many marks wait for time, and 600 for blocks. A P that comes sooner
// after the last mark is covered by the next one, so it matures up to a thousandth of the period late, and never early.
const marksPerPeriod = 1024

// A mark is a block signed by the set of some P, from which that P and all before it mature.
type mark struct {
	Height uint64
	Time   chain.Time
}

var marks = app.NewMap[uint64, mark]("marks")

// A longerPeriod is a maturity period that a vote shortened in provider block Through. It still holds
// for all stake that had left by then, also if this ledger learns of both in one packet.
type longerPeriod struct {
	Through uint64
	Period  chain.Duration
}

// longerPeriods is in order of Through, and has only those that have not matured.
var longerPeriods = app.NewCell[[]longerPeriod]("longer-periods")

// keepPeriod comes before the settings change in a provider block.
func (p *progress) keepPeriod(c *app.Context, providerHeight uint64, after *chain.Settings) {
	if period := p.Settings.MaturityPeriod; c.Rules >= chain.AssetRules && after.MaturityPeriod < period {
		longerPeriods.Set(c, append(longerPeriods.Get(c), longerPeriod{providerHeight, period}))
	}
}

// period returns the maturity period of the first provider block that has not matured.
func (p *progress) period(longer []longerPeriod) chain.Duration {
	period := p.Settings.MaturityPeriod
	for _, l := range longer {
		if l.Through > p.MaturedThrough {
			period = max(period, l.Period)
		}
	}
	return period
}

// mature marks the P that signs this block, and acknowledges the marks that are old enough.
func (p *progress) mature(b *ledger.Block) {
	longer := longerPeriods.Get(b)
	if signedBy := b.Previous.NextProviderHeight; signedBy > p.Marked && b.Time.Since(p.MarkedAt) >= p.period(longer)/marksPerPeriod {
		p.Marked, p.MarkedAt = signedBy, b.Time
		marks.Set(b.Context, signedBy, mark{b.Height, b.Time})
	}
	for providerHeight, m := range marks.All(b) {
		period := p.period(longer)
		if b.Time.Since(m.Time) < period || b.Height-m.Height < p.Settings.MaturityBlocks(period) {
			break
		}
		p.MaturedThrough = providerHeight
		marks.Delete(b.Context, providerHeight)
	}
	if len(longer) > 0 && longer[0].Through <= p.MaturedThrough {
		longerPeriods.Set(b.Context, longer[1:])
	}
}
