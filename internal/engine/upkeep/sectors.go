package upkeep

import (
	"fmt"
	"time"

	"harbor/internal/engine/job"
	"harbor/internal/engine/pace"
	"harbor/internal/storage/disk"
)

// A SectorWatch restarts a node that gets no blocks, once a file that it could not read at its start can be read again.
// The ledger may be waiting for what is in there, as when one fault has struck most validators.
type SectorWatch struct {
	Salvage *disk.Salvage
	Chore   job.Runner
	Fail    func(error)

	// height was the node's at lookedAt.
	height   uint64
	lookedAt time.Duration
	busy     bool
}

// Advance takes the height that the node is at. A nil watch does nothing.
func (w *SectorWatch) Advance(height uint64, alarm *pace.Alarm) {
	if w == nil || w.busy {
		return
	}
	if height != w.height {
		w.height, w.lookedAt = height, alarm.Now
	}
	if !alarm.Reached(w.lookedAt + pace.StalledAfter) {
		return
	}
	var healed string
	w.busy, w.lookedAt = true, alarm.Now
	w.Chore(func() { healed = w.Salvage.Healed() }, func() {
		if w.busy = false; healed != "" {
			w.Fail(fmt.Errorf("%s can be read again, and the node must start again to take back its blocks", healed))
		}
	})
}
