package history

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// Unbonding says when the unbonding period of each block above the horizon ends.
//
// The period must pass by the clock, and also in running time, to which each block adds the
// block_interval of its day. An outage, during which no evidence can arrive, thus uses none of it up.
type Unbonding struct {
	v *app.View
	// spans are oldest first, and the newest ends at v's block.
	spans []span
	halts []halt
}

// A span is an era as the unbonding period sees it.
type span struct {
	last     uint64
	interval chain.Duration
	// period is the longest in force since, and ran the running time since last.
	period, ran chain.Duration
	// before is what the blocks of earlier spans still wait for. The horizon cannot pass them.
	before rest
}

// A rest is the end of a period by the clock, and the running time that it still lacks.
type rest struct {
	end     chain.Time
	lacking chain.Duration
}

// UnbondingUnder returns the periods for the settings in force after v's block.
func UnbondingUnder(v *app.View, settings *chain.Settings) Unbonding {
	u := Unbonding{v: v, halts: haltsAboveHorizon(v)}
	for _, era := range append(Eras(v), Era{v.Height, *settings}) {
		u.spans = append(u.spans, span{last: era.Last, interval: era.Settings.BlockInterval, period: era.Settings.UnbondingPeriod})
	}
	for i := len(u.spans) - 2; i >= 0; i-- {
		s, next := &u.spans[i], &u.spans[i+1]
		s.period, s.ran = max(s.period, next.period), next.ranSince(s.last)
	}
	for i := 1; i < len(u.spans); i++ {
		u.spans[i].before = u.spans[i-1].restOf(v, u.spans[i-1].last, At(v, u.spans[i-1].last))
	}
	return u
}

func (s *span) ranSince(height uint64) chain.Duration {
	return s.ran + chain.Duration(s.last-height)*s.interval
}

func (s *span) restOf(v *app.View, height uint64, block Block) rest {
	r := rest{end: max(block.Unbonded, block.Time.Add(s.period), s.before.end)}
	if v.Rules >= chain.AssetRules {
		r.lacking = max(s.period-min(s.period, s.ranSince(height)), s.before.lacking)
	}
	return r
}

// End returns the time at which a block's period ends, and how many more blocks it needs.
func (u Unbonding) End(height uint64, block Block) (_ chain.Time, blocks uint64) {
	for _, h := range slices.Backward(u.halts) {
		if h.After < height && height < h.Until {
			height, block = h.Until, h.Block
			break
		}
	}
	i := slices.IndexFunc(u.spans, func(s span) bool { return s.last >= height })
	r, interval := u.spans[i].restOf(u.v, height, block), u.spans[len(u.spans)-1].interval
	return r.end, uint64((r.lacking + interval - 1) / interval)
}
