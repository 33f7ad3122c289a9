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

// after is Point.Add for a point that may be past, where each block counts for the block_interval of its day.
func (d Deadlines) after(v *app.View, p Point, period chain.Duration) Point {
	end := p.Time.Add(period)
	for _, era := range d.eras {
		if v.Rules < chain.StrictRules || era.Last <= p.Height {
			continue
		}
		ran := chain.Duration(era.Last-p.Height) * era.Settings.BlockInterval
		if ran >= period {
			return Point{end, p.Add(period, era.Settings.BlockInterval).Height}
		}
		p.Height, period = era.Last, period-ran
	}
	return Point{end, p.Add(period, d.settings.BlockInterval).Height}
}

func (d Deadlines) matured(v *app.View, block Point) Point {
	end := d.after(v, block, d.settings.MaturityPeriod).Later(d.earlier.Matured)
	for _, era := range d.eras {
		// The consumer itself counts all its blocks at the interval in force, whenever it made them.
		if v.Rules >= chain.StrictRules && era.Last >= block.Height {
			end.Height = max(end.Height, block.Height+d.settings.MaturityBlocks(max(era.Settings.MaturityPeriod, d.settings.MaturityPeriod)))
		}
	}
	return end
}

// Overdue returns the last point by which a consumer must have matured through a block. Its time
// is EndOfTime if retire_after is never.
func (d Deadlines) Overdue(v *app.View, block Point) Point {
	wait := d.settings.RetireAfter
	for _, era := range d.eras {
		// Never is no deadline to be kept, or no vote could bring one in for a consumer that is dead.
		if era.Last >= block.Height && era.Settings.RetireAfter != chain.Never {
			wait = max(wait, era.Settings.RetireAfter)
		}
	}
	return d.after(v, d.matured(v, block), wait)
}

// LatestOverdue returns the latest Overdue of the blocks up to one that a consumer has not matured through. It may
// stall at any of them, and a block from before a vote can have a later deadline than those after it.
func (d Deadlines) LatestOverdue(v *app.View, past history.Past, r *Record, block Point) Point {
	latest := d.Overdue(v, block)
	for _, era := range d.eras {
		if v.Rules >= chain.StrictRules && r.Inbox.MaturedThrough < era.Last && era.Last < block.Height {
			latest = latest.Later(d.Overdue(v, Point{past(era.Last).Time, era.Last}))
		}
	}
	return latest
}

// Retirement returns when a consumer that is given notice at that point stops holding the horizon:
// once its last lease has ended, and evidence of its last block has had its whole window.
func (d Deadlines) Retirement(notice Point) Point {
	return notice.Add(holdUnder(d.settings).length(), d.settings.BlockInterval).Later(d.earlier.Held)
}

// awaited returns the next block that a consumer is to mature through, with the present time if that has not been recorded yet.
func awaited(v *app.View, r *Record) Point {
	next := Point{Height: r.Inbox.MaturedThrough + 1}
	if next.Time = history.At(v, next.Height).Time; next.Time == 0 {
		next.Time = v.Time
	}
	return next
}

// OverdueAt returns the point past which a running consumer is overdue, unless it acknowledges more.
func (d Deadlines) OverdueAt(v *app.View, r *Record) Point { return d.Overdue(v, awaited(v, r)) }

// longestLag caps the part of maturity_period by which an acknowledgement may lag before anyone is told. It is
// long enough for a restart or a short outage, and a sliver of the days that validators have for a vote.
const longestLag = chain.Hour

// VoteBy returns 0 unless a running consumer's acknowledgement is late. Then it is the last moment at which a
// vote to retire the consumer delays no withdrawal, which may have passed.
func (d Deadlines) VoteBy(v *app.View, r *Record) chain.Time {
	next, s := awaited(v, r), d.settings
	if !Now(v).Reached(d.after(v, d.matured(v, next), s.ShortestRetireAfter()+min(s.MaturityPeriod/2, longestLag))) {
		return 0
	}
	due := next.Time.Add(s.UnbondingPeriod)
	if d.earlier.Held.Time > due {
		// Leases from before a change of settings outlast the withdrawal, however soon the vote comes.
		return min(next.Time, v.Time-1)
	}
	// A vote and the retirement each come with a block, which may be up to an interval later.
	return due - min(due-1, chain.Time(holdUnder(s).length()+2*s.BlockInterval))
}

// GiveNotice starts the retirement of a running consumer. Nothing undoes it.
func (r *Record) GiveNotice(c *app.Context, d Deadlines) chain.Notice {
	now := Now(&c.View)
	r.RetiresAt = d.Retirement(now)
	if c.Rules >= chain.StrictRules {
		countdowns.Set(c, r.ID, countdown{holdUnder(d.settings), Deadlines{settings: d.settings}.Retirement(now)})
	}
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
			if c.Rules >= chain.StrictRules {
				countdowns.Delete(c, r.ID)
			}
			r.vacate(c)
			r.enter(c, Retired)
			notices = append(notices, chain.Notice{Ledger: r.ID, Kind: chain.NoticeRetired})
		}
	}
	return notices
}
