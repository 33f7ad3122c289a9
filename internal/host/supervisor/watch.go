package supervisor

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

const (
	watchInterval = 10 * time.Second
	warnInterval  = time.Minute
)

// watch is silent while all is well, and otherwise says so every warnInterval until it is put right.
func (s *supervisor) watch(ctx context.Context) {
	warnings := &warnings{log: s.Log, warnedAt: map[topic]time.Time{}, mayStop: map[chain.LedgerID]bool{}}
	var seekLateAt time.Time
	if err := s.setups.config.Load().checkConfinement(s.Home); err != nil {
		s.Log.Warn("this validator would miss the blocks of any builder's ledger", "cause", err)
	}
	for sleep.For(ctx, watchInterval) {
		s.keys.Check(ctx)
		s.provider.profile.Check()
		if err := refreshPublicHome(s.Home); err != nil && warnings.isDue("public", chain.ProviderID) {
			s.Log.Warn("confined nodes cannot be given the newest profile", "cause", err)
		}
		status := s.status(ctx, true)
		s.notify(statusLine(status))
		warnings.tell(status)
		s.fleet.all()[0].state().process.tellConcerns(concernsIn(status))
		if now := time.Now(); now.After(seekLateAt) {
			seekLateAt = now.Add(s.provider.warnOfLate(ctx))
		}
	}
}

// concernsIn returns, by ledger, what the metrics need and no node knows of itself.
func concernsIn(status *Status) map[string]node.Concern {
	concerns := map[string]node.Concern{}
	for _, launch := range status.Launches {
		if launch.Attendance.Estimated {
			concerns[launch.Ledger] = node.Concern{Missed: launch.Attendance.missedInARow}
		}
	}
	for _, n := range status.Nodes {
		concern := node.Concern{NeedsUpgrade: n.Lacks != nil, Elsewhere: n.Elsewhere}
		if n.Attendance.Estimated {
			concern.Missed = n.Attendance.missedInARow
		}
		if !n.Retired {
			concerns[n.Ledger] = concern
		}
	}
	return concerns
}

// warnings turns a series of statuses into the log.
type warnings struct {
	log      *slog.Logger
	warnedAt map[topic]time.Time
	// These are news, and are logged once.
	slashes []Slash
	mayStop map[chain.LedgerID]bool
}

type topic struct {
	kind   string
	ledger chain.LedgerID
}

// isDue reports, once in each warnInterval, that a warning should be repeated.
func (w *warnings) isDue(kind string, ledger chain.LedgerID) bool {
	if time.Since(w.warnedAt[topic{kind, ledger}]) < warnInterval {
		return false
	}
	w.warnedAt[topic{kind, ledger}] = time.Now()
	return true
}

func (w *warnings) tell(status *Status) {
	if advice := status.Advice(); advice != "" && w.isDue("advice", chain.ProviderID) {
		w.log.Warn(advice)
	}
	if status.Unread != "" && w.isDue("unread", chain.ProviderID) {
		w.log.Error(providerUnread, "cause", status.Unread)
	}
	for _, slash := range status.Slashes {
		if !slices.Contains(w.slashes, slash) {
			w.log.Error(slash.String())
		}
	}
	w.slashes = status.Slashes
	if exclusion := status.Exclusion(); exclusion != nil && w.isDue(status.State, chain.ProviderID) {
		w.log.Error(exclusion.Error())
	}
	for _, launch := range status.Launches {
		w.tellDowntime(launch.ID, launch.Ledger, launch.Attendance, "not started: "+launch.Step)
	}
	for _, n := range status.Nodes {
		if n.SafeToStop && !n.Retired && !n.Elsewhere && !w.mayStop[n.LedgerID] {
			w.mayStop[n.LedgerID] = true
			w.log.Info("this validator has left the ledger's set for good, so its node may stop", "ledger", n.Ledger)
		}
		if n.Lacks != nil && w.isDue("upgrade", n.LedgerID) {
			w.log.Error(n.Lacks.warning(n.Ledger), "ledger", n.Ledger)
		}
		w.tellDowntime(n.LedgerID, n.Ledger, n.Attendance, n.Condition())
	}
}

const penaltyAhead = "DOWNTIME PENALTY AHEAD, unless the whole ledger has stopped"

func (w *warnings) tellDowntime(id chain.LedgerID, ledger string, a Attendance, condition string) {
	if a.AtRisk && w.isDue("downtime", id) {
		w.log.Error(penaltyAhead+": this validator signs few blocks or none", "ledger", ledger,
			"missed_in_window", a.Missed, "attended_in_window", a.Attended, "missed_in_a_row", a.missedInARow,
			"penalty_after", a.PenaltyAfter, "node", condition)
	}
}
