package ledgers

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
)

// A Point is a time and a provider height. As a deadline it passes only when both have, so an
// outage of the provider uses up nobody's wait.
type Point struct {
	Time   chain.Time `json:"time"`
	Height uint64     `json:"height"`
}

// Now returns the point of the block that v shows.
func Now(v *app.View) Point { return Point{v.Time, v.Height} }

// Add returns the point that is a period later, and that period's worth of blocks.
func (p Point) Add(period, blockInterval chain.Duration) Point {
	return Point{p.Time.Add(period), p.Height + uint64((period+blockInterval-1)/blockInterval)}
}

// Later returns the first point that is before neither.
func (p Point) Later(other Point) Point {
	return Point{max(p.Time, other.Time), max(p.Height, other.Height)}
}

// Reached reports whether p is not before the deadline.
func (p Point) Reached(deadline Point) bool { return p.Later(deadline) == p }

// promises are what earlier, longer periods still owe. A consumer may go on under them until it
// has applied the change, so a vote that shortens them cuts no wait that had already begun.
type promises struct {
	// Matured is when the last maturity period of an earlier length ends.
	Matured Point
	// Held is when the last lease of an earlier length, and its window for evidence, ends.
	Held Point
}

var earlier = app.NewCell[promises]("earlier-periods")

// Deadlines works out when consumers are overdue and when they retire.
type Deadlines struct {
	settings *chain.Settings
	earlier  promises
	eras     []history.Era
}

// DeadlinesUnder returns the deadlines for the settings in force.
func DeadlinesUnder(s app.State, settings *chain.Settings) Deadlines {
	return Deadlines{settings, earlier.Get(s), history.Eras(s)}
}

func (d Deadlines) matured(block Point) Point {
	return block.Add(d.settings.MaturityPeriod, d.settings.BlockInterval).Later(d.earlier.Matured)
}

// Overdue returns the last point by which a consumer must have matured through a block. Its time
// is EndOfTime if retire_after is never.
func (d Deadlines) Overdue(block Point) Point {
	wait := d.settings.RetireAfter
	for _, era := range d.eras {
		// Never is no deadline to be kept, or no vote could bring one in for a consumer that is dead.
		if era.Last >= block.Height && era.Settings.RetireAfter != chain.Never {
			wait = max(wait, era.Settings.RetireAfter)
		}
	}
	return d.matured(block).Add(wait, d.settings.BlockInterval)
}

// Retirement returns when a consumer that is given notice at that point stops holding the horizon:
// once its last lease has ended, and evidence of its last block has had its whole window.
func (d Deadlines) Retirement(notice Point) Point {
	hold := d.settings.TrustPeriod + d.settings.ClockAllowance + d.settings.MaturityPeriod
	return notice.Add(hold, d.settings.BlockInterval).Later(d.earlier.Held)
}

// OverdueAt returns the point past which a running consumer is overdue, unless it acknowledges more.
// It counts from now if the next block to mature through has not been recorded yet.
func (d Deadlines) OverdueAt(v *app.View, r *Record) Point {
	next := Point{Height: r.Inbox.MaturedThrough + 1}
	if next.Time = history.At(v, next.Height).Time; next.Time == 0 {
		next.Time = v.Time
	}
	return d.Overdue(next)
}

// ChangePeriods keeps every wait safe across a change of settings in this block.
func ChangePeriods(c *app.Context, before, after *chain.Settings) {
	now, old := Now(&c.View), DeadlinesUnder(c, before)
	owed := old.earlier
	if after.MaturityPeriod < before.MaturityPeriod {
		owed.Matured = old.matured(now)
	}
	owed.Held = old.Retirement(now)
	earlier.Set(c, owed)
	keepGrace(c, before, after)
	for _, r := range Consumers(c) {
		// A retiring consumer that is still running may take the longer periods up.
		longer := after.TrustPeriod > before.TrustPeriod || after.MaturityPeriod > before.MaturityPeriod ||
			after.ClockAllowance > before.ClockAllowance
		if r.State == Retiring && longer {
			r.RetiresAt = r.RetiresAt.Later(Deadlines{settings: after}.Retirement(now))
			r.Save(c)
		}
	}
}

// GiveNotice starts the retirement of a running consumer. Nothing undoes it.
func (r *Record) GiveNotice(c *app.Context, d Deadlines) chain.Notice {
	r.RetiresAt = d.Retirement(Now(&c.View))
	r.enter(c, Retiring)
	return chain.Notice{Ledger: r.ID, Kind: chain.NoticeRetiring}
}

// RetireDue gives notice to the consumers that are overdue, and retires those whose wait is over.
func RetireDue(c *app.Context, d Deadlines) (notices []chain.Notice) {
	now := Now(&c.View)
	for _, r := range Consumers(c) {
		if r.State == Running {
			if overdue := d.OverdueAt(&c.View, r); now.Reached(overdue) && now.Time > overdue.Time {
				notices = append(notices, r.GiveNotice(c, d))
			}
		} else if now.Reached(r.RetiresAt) {
			secured.Delete(c, r.ID)
			// At the back of the line, the slot's ports have the longest time to fall quiet.
			slotLine.Set(c, append(slotLine.Get(c), r.Slot))
			r.enter(c, Retired)
			notices = append(notices, chain.Notice{Ledger: r.ID, Kind: chain.NoticeRetired})
		}
	}
	return notices
}
