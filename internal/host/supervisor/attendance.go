package supervisor

import (
	"cmp"
	"sync"
	"time"

	"harbor/chain"
)

// An Attendance is how near a validator is to a ledger's downtime penalty.
type Attendance struct {
	// Missed and Attended count the blocks of the open window. The penalty comes once Missed passes PenaltyAfter.
	Missed       uint64 `json:"missed"`
	Attended     uint64 `json:"attended"`
	PenaltyAfter uint64 `json:"penalty_after"`
	// Estimated means that the node is down, behind or cut off, so that Missed goes by the time that has passed.
	Estimated bool `json:"estimated"`
	// AtRisk means that the validator is on its way to the penalty.
	AtRisk bool `json:"at_risk"`

	missedInARow uint64
}

// drifts follows every ledger. The status, the log and the metrics all count by it.
type drifts struct {
	mu       sync.Mutex
	byLedger map[chain.LedgerID]*drift
}

// judge takes what a ledger's node has just reported, or nil, and gives the attendance. The record is nil until the provider has been read.
func (all *drifts) judge(id chain.LedgerID, genesis *chain.Genesis, report *Report, record *ownRecord) Attendance {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	if all.byLedger == nil {
		all.byLedger = map[chain.LedgerID]*drift{}
	}
	d := cmp.Or(all.byLedger[id], &drift{heardAt: now})
	all.byLedger[id] = d
	// A node that is behind or cut off cannot count the blocks that it misses.
	counts := report != nil && report.CaughtUp && !report.Stalled
	if counts {
		d.last, d.heardAt = report, now
	}
	if record != nil {
		// A penalty ends the count. Leaving does not, since a consumer may be slow to apply that.
		if d.seatedAt = record.seatedAt; !counts && !record.InSet && (d.last == nil || record.isExcluded()) {
			d.last = new(*cmp.Or(d.last, unheard(genesis)))
			d.last.InSet, d.last.Missed, d.last.WindowMissed = false, 0, 0
		}
	}
	r := d.estimate(genesis, now)
	a := Attendance{Estimated: !counts, AtRisk: r.drifting()}
	if counts {
		r = report // It also has a window that is paused.
	}
	a.Missed, a.Attended, a.PenaltyAfter, a.missedInARow = max(r.Missed, r.WindowMissed), r.WindowAttended, r.missedLimit(), r.Missed
	return a
}

// unheard stands in for the report of a node that has never made one.
func unheard(genesis *chain.Genesis) *Report {
	return &Report{DowntimeWindow: genesis.Settings.DowntimeWindow, BlockInterval: genesis.Settings.BlockInterval}
}

// A drift follows one ledger for signs of a downtime penalty.
type drift struct {
	// last is the newest report, from heardAt. It is nil if the node has never made one.
	last    *Report
	heardAt time.Time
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
	last := *cmp.Or(d.last, unheard(genesis))
	silent := uint64(max(now.Sub(since), 0) / max(last.BlockInterval.Std(), time.Millisecond))
	last.Missed, last.WindowMissed = last.Missed+silent, last.WindowMissed+silent
	return &last
}
