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
	// warnAfterBlocks is long enough that a restart says nothing, and a sliver of a real window.
	warnAfterBlocks = 30
)

// A drift follows one ledger for signs of a downtime penalty.
type drift struct {
	// last is the newest report, from heardAt. It is nil if the node has never made one.
	last              *Report
	heardAt, warnedAt time.Time
}

// missed estimates the blocks in a row that the validator has not attended, and those after which
// it can be punished. A node that says nothing is taken to miss one each block interval.
func (d *drift) missed(genesis *chain.Genesis, now time.Time) (missed, limit uint64) {
	last := cmp.Or(d.last, &Report{DowntimeWindow: genesis.Settings.DowntimeWindow, BlockInterval: genesis.Settings.BlockInterval})
	if d.last != nil && (!last.InSet || last.Ended) {
		return 0, 0
	}
	silent := uint64(now.Sub(d.heardAt) / max(last.BlockInterval.Std(), time.Millisecond))
	return last.Missed + silent, last.DowntimeWindow - last.DowntimeWindow/20
}

// watch is silent while all is well, and otherwise says so every warnInterval until it is put right.
func (s *supervisor) watch(ctx context.Context) {
	drifts := map[chain.LedgerID]*drift{}
	announced := map[chain.LedgerID]bool{}
	for sleep.For(ctx, watchInterval) {
		now := time.Now()
		for _, node := range s.status(ctx, true).Nodes {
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
			if missed, limit := d.missed(l.genesis, now); missed > 0 && missed >= min(warnAfterBlocks, limit/4) && now.Sub(d.warnedAt) >= warnInterval {
				d.warnedAt = now
				l.log.Error("DOWNTIME PENALTY AHEAD, unless the whole ledger has stopped: this validator signs no blocks",
					"missed_in_a_row", missed, "penalty_after", limit, "node", node.Condition())
			}
		}
	}
}
