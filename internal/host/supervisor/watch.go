package supervisor

import (
	"cmp"
	"context"
	"time"

	"harbor/chain"
	"harbor/internal/sleep"
)

const (
	watchInterval = 10 * time.Second
	warnInterval  = time.Minute
)

// A drift follows one ledger for signs of a downtime penalty.
type drift struct {
	// last is the newest report, from heardAt. It is nil if the node has never made one.
	last              *Report
	heardAt, warnedAt time.Time
}

// estimate brings the last report up to date. A node that says nothing is taken to miss a block
// each block interval.
func (d *drift) estimate(genesis *chain.Genesis, now time.Time) *Report {
	if d.last != nil && (!d.last.InSet || d.last.Ended) {
		return new(Report)
	}
	last := *cmp.Or(d.last, &Report{DowntimeWindow: genesis.Settings.DowntimeWindow, BlockInterval: genesis.Settings.BlockInterval})
	silent := uint64(now.Sub(d.heardAt) / max(last.BlockInterval.Std(), time.Millisecond))
	last.Missed, last.WindowMissed = last.Missed+silent, last.WindowMissed+silent
	return &last
}

// watch is silent while all is well, and otherwise says so every warnInterval until it is put right.
func (s *supervisor) watch(ctx context.Context) {
	drifts := map[chain.LedgerID]*drift{}
	announced := map[chain.LedgerID]bool{}
	var advisedAt, seekLateAt time.Time
	for sleep.For(ctx, watchInterval) {
		s.guardKeys(ctx)
		now, status := time.Now(), s.status(ctx, true)
		s.notify(statusLine(status))
		if advice := status.Advice(); advice != "" && now.Sub(advisedAt) >= warnInterval {
			advisedAt = now
			s.Log.Warn(advice)
		}
		if now.After(seekLateAt) {
			seekLateAt = now.Add(s.warnOfLate(ctx))
		}
		for _, node := range status.Nodes {
			l := s.ledger(node.LedgerID)
			if l == nil || node.Retired {
				continue
			}
			if node.SafeToStop && !announced[node.LedgerID] {
				announced[node.LedgerID] = true
				l.log.Info("this validator has left the ledger's set for good, so its node may stop")
			}
			if drifts[node.LedgerID] == nil {
				drifts[node.LedgerID] = &drift{heardAt: now.Add(-watchInterval)}
			}
			d := drifts[node.LedgerID]
			// A node that is behind or cut off cannot count the blocks that it misses.
			if node.Report != nil && node.Report.CaughtUp && !node.Report.Stalled {
				d.last, d.heardAt = node.Report, now
			}
			if r := d.estimate(l.genesis, now); r.drifting() && now.Sub(d.warnedAt) >= warnInterval {
				d.warnedAt = now
				l.log.Error("DOWNTIME PENALTY AHEAD, unless the whole ledger has stopped: this validator signs few blocks or none",
					"missed_in_window", r.WindowMissed, "attended_in_window", r.WindowAttended, "missed_in_a_row", r.Missed,
					"penalty_after", r.missedLimit(), "node", node.Condition())
			}
		}
	}
}
