package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/stake"
)

// The reasons for which a withdrawal waits. It shows the first that applies.
const (
	ReasonUnbonding = "unbonding_period"
	ReasonConsumers = "consumers"
	ReasonPenalty   = "penalty"
	// ReasonQueue means that the horizon has passed it, and only older payouts are ahead.
	ReasonQueue = "payout_queue"
)

// A Wait says why stake that left in some block has not been paid.
type Wait struct {
	Reason string `json:"reason"`
	// WaitingFor names the consumers that have not matured through that block.
	WaitingFor []string `json:"waiting_for"`
	// Earliest is the end of the unbonding period, if the provider makes a block every block_interval.
	Earliest chain.Time `json:"earliest"`
	// Latest is when it is paid even if those consumers never answer, provided that the provider
	// keeps its pace and no new penalty or vote intervenes. It is null if only a vote can end the wait.
	Latest *chain.Time `json:"latest"`
}

// A gate is everything that holds the horizon, apart from the age of a block.
type gate struct {
	v            *app.View
	consumers    []*ledgers.Record
	penaltyLimit uint64
}

func newGate(v *app.View) *gate { return &gate{v, ledgers.Consumers(v), penalty.HorizonLimit(v)} }

// advance raises the horizon as far as it may go.
func (g *gate) advance(c *app.Context, settings *chain.Settings) (horizon uint64) {
	limit := g.v.Height
	for _, r := range g.consumers {
		limit = min(limit, r.Inbox.MaturedThrough)
	}
	horizon = history.Advance(c, min(limit, g.penaltyLimit), settings)
	if c.Rules >= chain.FairRules && horizon >= g.penaltyLimit {
		history.AdvanceCutoff(c, limit, settings)
	}
	return horizon
}

// A forecast explains waits as the gate stands now.
type forecast struct {
	*gate
	settings  *chain.Settings
	deadlines ledgers.Deadlines
	unbonding history.Unbonding
	past      history.Past
	horizon   uint64
	// queueBlocks and penaltyBlocks are how long the open payouts and slashes could take.
	queueBlocks, penaltyBlocks uint64
}

func newForecast(v *app.View) *forecast {
	settings := settingsOf(v)
	return &forecast{
		gate: newGate(v), settings: settings, deadlines: ledgers.DeadlinesUnder(v, settings), horizon: history.Horizon(v), past: history.Remembering(v),
		unbonding: history.UnbondingUnder(v, settings), queueBlocks: stake.BlocksToPayAll(v), penaltyBlocks: penalty.BlocksToSettle(v),
	}
}

func (f *forecast) wait(height uint64) Wait {
	w := Wait{Reason: ReasonQueue, WaitingFor: []string{}, Earliest: f.v.Time}
	now := ledgers.Now(f.v)
	free := now
	if height > f.horizon {
		block := f.past(height)
		end, blocks := f.unbonding.End(height, block)
		if w.Earliest = end; blocks > 0 {
			w.Earliest = max(end, now.Time.Add(chain.Duration(blocks)*f.settings.BlockInterval))
		}
		free = free.Later(ledgers.Point{Time: end, Height: now.Height + blocks})
		for _, r := range f.consumers {
			if r.Inbox.MaturedThrough >= height {
				continue
			}
			w.WaitingFor = append(w.WaitingFor, r.Name)
			if r.State == ledgers.Retiring {
				free = free.Later(r.RetiresAt)
			} else {
				overdue := f.deadlines.LatestOverdue(f.v, f.past, r, ledgers.Point{Time: block.Time, Height: height})
				free = free.Later(f.deadlines.Retirement(f.reach(overdue)))
			}
		}
		switch {
		case w.Earliest > now.Time:
			w.Reason = ReasonUnbonding
		case len(w.WaitingFor) > 0:
			w.Reason = ReasonConsumers
		case f.penaltyLimit < height:
			w.Reason = ReasonPenalty
		}
	}
	blocks := f.queueBlocks
	if f.penaltyLimit < height {
		blocks += f.penaltyBlocks
	}
	if latest := f.reach(free).Time.Add(f.span(blocks)); latest < chain.EndOfTime {
		w.Latest = &latest
	}
	return w
}

// reach returns the deadline with a time by which some block will have passed it in height too.
func (f *forecast) reach(deadline ledgers.Point) ledgers.Point {
	now := ledgers.Now(f.v)
	deadline = deadline.Later(now)
	deadline.Time = max(deadline.Time, now.Time.Add(f.span(deadline.Height-now.Height))).Add(f.span(1))
	deadline.Height++
	return deadline
}

// span allows for blocks that come a tenth slower than block_interval.
func (f *forecast) span(blocks uint64) chain.Duration {
	return chain.Duration(blocks) * f.settings.BlockInterval * 11 / 10
}
