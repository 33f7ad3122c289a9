package penalty

import (
	"harbor/app"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/stake"
)

// expiredPerBlock bounds the proven heights that one block drops.
const expiredPerBlock = 1000

// A mark is a proven height of a penalty. Each is filed twice: under the sweep that serves it, and under everySweep.
type mark struct{ Penalty, Sweep, Height uint64 }

const everySweep = 0

type expiry struct{ Height, Penalty uint64 }

var (
	marks = app.NewMap[mark, struct{}]("proven")
	// expiries holds the sweep of each mark, in the order in which the horizon passes them.
	expiries = app.NewMap[expiry, uint64]("proven-expiry")
)

func isMarked(s app.State, penalty, height uint64) bool {
	return marks.Has(s, mark{penalty, everySweep, height})
}

func addMark(c *app.Context, m mark) {
	marks.Set(c, m, struct{}{})
	marks.Set(c, mark{m.Penalty, everySweep, m.Height}, struct{}{})
	expiries.Set(c, expiry{m.Height, m.Penalty}, m.Sweep)
}

// marked returns the heights of one sweep, or of everySweep, that are at or above the horizon.
func marked(s app.State, penalty, sweep uint64) stake.Heights {
	seek := func(from uint64) (uint64, bool) {
		for m := range marks.Within(s, mark{penalty, sweep, from}, 2) {
			return m.Height, true
		}
		return 0, false
	}
	lowest, exists := seek(history.Horizon(s))
	return func(from, until uint64) (uint64, bool) {
		// Most stake is older than every offence, and needs no search.
		height, found := lowest, exists
		if from > lowest && exists {
			height, found = seek(from)
		}
		return height, found && height < until
	}
}

// dropExpired forgets the heights that no evidence can be about any more.
func dropExpired(c *app.Context) {
	budget, horizon := expiredPerBlock, history.Horizon(c)
	for due, sweep := range expiries.All(c) {
		if budget--; due.Height >= horizon || budget < 0 {
			return
		}
		marks.Delete(c, mark{due.Penalty, sweep, due.Height})
		marks.Delete(c, mark{due.Penalty, everySweep, due.Height})
		expiries.Delete(c, due)
	}
}
