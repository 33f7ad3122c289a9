package supervisor

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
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
	// seatedAt is since when the provider has had the validator in its set, or zero.
	seatedAt time.Time
}

// estimate brings the last report up to date. A node that says nothing is taken to miss a block each block
// interval. If it was outside the set, that begins when the provider gave the validator a seat.
func (d *drift) estimate(genesis *chain.Genesis, now time.Time) *Report {
	since := d.heardAt
	switch {
	case d.last == nil || d.last.InSet && !d.last.Ended:
	case d.last.Ended || d.seatedAt.IsZero():
		return new(Report)
	case d.seatedAt.After(since):
		since = d.seatedAt
	case !since.Before(now):
		return new(Report)
	}
	last := *cmp.Or(d.last, &Report{DowntimeWindow: genesis.Settings.DowntimeWindow, BlockInterval: genesis.Settings.BlockInterval})
	silent := uint64(max(now.Sub(since), 0) / max(last.BlockInterval.Std(), time.Millisecond))
	last.Missed, last.WindowMissed = last.Missed+silent, last.WindowMissed+silent
	return &last
}

// warn logs a coming penalty, at most every warnInterval.
func (d *drift) warn(log *slog.Logger, r *Report, condition string, now time.Time) {
	if r.drifting() && now.Sub(d.warnedAt) >= warnInterval {
		d.warnedAt = now
		log.Error("DOWNTIME PENALTY AHEAD, unless the whole ledger has stopped: this validator signs few blocks or none",
			"missed_in_window", r.WindowMissed, "attended_in_window", r.WindowAttended, "missed_in_a_row", r.Missed,
			"penalty_after", r.missedLimit(), "node", condition)
	}
}

// watch is silent while all is well, and otherwise says so every warnInterval until it is put right.
func (s *supervisor) watch(ctx context.Context) {
	drifts := map[chain.LedgerID]*drift{}
	driftOf := func(id chain.LedgerID, seatedAt time.Time) *drift {
		if drifts[id] == nil {
			drifts[id] = &drift{heardAt: time.Now().Add(-watchInterval)}
		}
		drifts[id].seatedAt = seatedAt
		return drifts[id]
	}
	announced := map[chain.LedgerID]bool{}
	var advisedAt, unreadAt, seekLateAt time.Time
	for sleep.For(ctx, watchInterval) {
		s.guardKeys(ctx)
		s.guardProfile()
		now, status := time.Now(), s.status(ctx, true)
		s.notify(statusLine(status))
		if advice := status.Advice(); advice != "" && now.Sub(advisedAt) >= warnInterval {
			advisedAt = now
			s.Log.Warn(advice)
		}
		if status.Unread != "" && now.Sub(unreadAt) >= warnInterval {
			unreadAt = now
			s.Log.Error(providerUnread, "cause", status.Unread)
		}
		if now.After(seekLateAt) {
			seekLateAt = now.Add(s.warnOfLate(ctx))
		}
		s.mu.Lock()
		live, seatedAt := s.live, s.seatedAt
		s.mu.Unlock()
		for _, launch := range status.Launches {
			if slices.Contains(live, launch.ID) && !seatedAt.IsZero() && s.ledger(launch.ID) == nil {
				d := driftOf(launch.ID, seatedAt)
				d.warn(s.Log.With("ledger", launch.Ledger), d.estimate(s.all()[0].genesis, now), "not started: "+launch.Step, now)
			}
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
			d := driftOf(node.LedgerID, seatedAt)
			// A node that is behind or cut off cannot count the blocks that it misses.
			if node.Report != nil && node.Report.CaughtUp && !node.Report.Stalled {
				d.last, d.heardAt = node.Report, now
			}
			d.warn(l.log, d.estimate(l.genesis, now), node.Condition(), now)
		}
	}
}
