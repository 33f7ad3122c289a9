package ledgers

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
)

// promises are what earlier, longer periods still owe. A consumer may go on under them until it
// has applied the change, so a vote that shortens them cuts no wait that had already begun.
type promises struct {
	// Matured is when the last maturity period of an earlier length ends.
	Matured Point
	// Held is when the last lease of an earlier length, and its window for evidence, ends.
	Held Point
}

var earlier = app.NewCell[promises]("earlier-periods")

// A hold is the periods that a consumer waits between its notice and its retirement.
type hold struct{ Trust, Allowance, Maturity chain.Duration }

func holdUnder(s *chain.Settings) hold {
	return hold{s.TrustPeriod, s.ClockAllowance, s.MaturityPeriod}
}

func (h hold) length() chain.Duration { return h.Trust + h.Allowance + h.Maturity }

func (h hold) atLeast(other hold) hold {
	return hold{max(h.Trust, other.Trust), max(h.Allowance, other.Allowance), max(h.Maturity, other.Maturity)}
}

// A countdown is a retiring consumer's wait under the longest of each period since its notice.
type countdown struct {
	Longest hold
	End     Point
}

// countdowns exist from chain.StrictRules on.
var countdowns = app.NewMap[chain.LedgerID, countdown]("countdown")

// ChangePeriods keeps every wait safe across a change of settings in this block. A wait grows by as much
// as its periods do, and the blocks that are left of it are counted again at the new interval.
func ChangePeriods(c *app.Context, before, after *chain.Settings) {
	now, old := Now(&c.View), DeadlinesUnder(c, before)
	recount := func(p Point) Point {
		if c.Rules >= chain.StrictRules && p.Height > now.Height {
			p.Height = now.Add(chain.Duration(p.Height-now.Height)*before.BlockInterval, after.BlockInterval).Height
		}
		return p
	}
	owed := old.earlier
	if after.MaturityPeriod < before.MaturityPeriod {
		owed.Matured = old.matured(&c.View, now)
	}
	earlier.Set(c, promises{Matured: recount(owed.Matured), Held: recount(old.Retirement(now))})
	keepGrace(c, before, after)
	for _, r := range Consumers(c) {
		switch {
		case r.State != Retiring:
		case c.Rules >= chain.StrictRules:
			wait, known := countdowns.Get(c, r.ID)
			if !known {
				wait = countdown{holdUnder(before), r.RetiresAt}
			}
			longest := wait.Longest.atLeast(holdUnder(after))
			wait = countdown{longest, recount(wait.End.Add(longest.length()-wait.Longest.length(), before.BlockInterval))}
			countdowns.Set(c, r.ID, wait)
			r.RetiresAt = recount(r.RetiresAt).Later(wait.End)
			r.Save(c)
		case holdUnder(before).atLeast(holdUnder(after)) != holdUnder(before):
			r.RetiresAt = r.RetiresAt.Later(Deadlines{settings: after}.Retirement(now))
			r.Save(c)
		}
	}
}

// ShrinkWaits is for the move to chain.StrictRules. An earlier vote for slower blocks left waits with their old
// number of blocks. Each keeps its time, and blocks for what is left of that or for a whole hold, whichever is more.
func ShrinkWaits(c *app.Context, settings *chain.Settings) {
	now, longest := Now(&c.View), holdUnder(settings)
	for _, era := range history.Eras(c) {
		longest = longest.atLeast(holdUnder(&era.Settings))
	}
	shrunk := func(p Point) Point {
		p.Height = min(p.Height, now.Add(max(longest.length(), p.Time.Since(now.Time)), settings.BlockInterval).Height)
		return p
	}
	if owed := earlier.Get(c); owed != (promises{}) {
		earlier.Set(c, promises{Matured: shrunk(owed.Matured), Held: shrunk(owed.Held)})
	}
	for _, r := range Consumers(c) {
		if r.State == Retiring {
			r.RetiresAt = shrunk(r.RetiresAt)
			r.Save(c)
		}
	}
}
