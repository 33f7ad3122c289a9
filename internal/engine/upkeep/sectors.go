package upkeep

import (
	"fmt"
	"time"

	"harbor/internal/engine/job"
	"harbor/internal/engine/pace"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// busyPatience spaces the tries of a node that is getting blocks, since a bad sector may hold up its disk for seconds.
const busyPatience = time.Minute

// A SectorWatch tries again what the disk has failed to read. Most blocks come back at once. For those that only a start can
// take back, it restarts a node that gets no blocks: the ledger may be waiting for them, as when one fault has struck most validators.
type SectorWatch struct {
	Blocks *blockstore.Store
	// Salvage is nil unless a file could not be read at the start.
	Salvage *disk.Salvage
	Chore   job.Runner
	Fail    func(error)

	// height has been the node's since movedAt.
	height            uint64
	movedAt, lookedAt time.Duration
	busy              bool
}

// Advance takes the height that the node is at.
func (w *SectorWatch) Advance(height uint64, alarm *pace.Alarm) {
	if height != w.height {
		w.height, w.movedAt = height, alarm.Now
	}
	if w.busy || w.Salvage == nil && !w.Blocks.HasDoubts() {
		return
	}
	isStalled := alarm.Reached(max(w.movedAt, w.lookedAt) + pace.StalledAfter)
	if !isStalled && alarm.Now < w.lookedAt+busyPatience {
		return
	}
	var healed string
	w.busy, w.lookedAt = true, alarm.Now
	w.Chore(func() {
		if w.Blocks.Reread() {
			healed = "the end of the block log"
		} else if isStalled && w.Salvage != nil {
			healed = w.Salvage.Healed()
		}
	}, func() {
		if w.busy = false; healed != "" && isStalled {
			w.Fail(fmt.Errorf("%s can be read again, and the node must start again to take back its blocks", healed))
		}
	})
}
