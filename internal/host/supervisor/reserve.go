package supervisor

import (
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/host/supervisor/diskwatch"
	"harbor/internal/sleep"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// A node that catches up can write all of the reserve in seconds, so a disk that is down to that is looked at more often.
const roomInterval, shortRoomInterval = time.Second, 100 * time.Millisecond

const lacksRoomCause = "stopped, so that it leaves the last of the disk to the other ledgers; add space, or set keep_blocks and run `harbor validator restart`"

// guardReserve keeps each consumer from filling the disk under the other nodes. Only blocks count, since the files of a state
// come and go, and a node that was stopped for those would never finish one.
func (s *supervisor) guardReserve(ctx context.Context) {
	for wait := shortRoomInterval; sleep.For(ctx, wait); {
		wait = roomInterval
		ledgers := s.fleet.all()
		for _, l := range ledgers {
			folder := s.setups.nodeOf(l).Dir
			free := disk.FreeBytes(folder)
			sharesDisk := func(other *ledger) bool { return other != l && !disk.AreApart(folder, s.setups.nodeOf(other).Dir) }
			switch {
			case free == 0 || free >= diskwatch.ReserveBytes:
			case slices.ContainsFunc(ledgers, sharesDisk):
				wait = shortRoomInterval
			default:
				// On a disk of its own, a stop would help nobody.
				free = diskwatch.ReserveBytes
			}
			l.mindRoom(free, func() int64 { return disk.BytesNamed(folder, blockstore.SegmentPrefix) })
		}
	}
}

// mindRoom stops or starts a consumer's node by its share of the reserve. The provider's may use all of that.
func (r *runner) mindRoom(free int64, size func() int64) {
	// A start or a stop may take long, and must not delay the look at the other ledgers.
	if r.genesis.Ledger == chain.ProviderID || !r.acting.TryLock() {
		return
	}
	defer r.acting.Unlock()
	wasDown := r.state().lacksRoom
	switch mustBeDown := r.share.Judge(free, wasDown, size); {
	case mustBeDown && !wasDown:
		r.log.Error("the node is down", "cause", lacksRoomCause, "free_mib", free>>20)
		r.change(func(s *runnerState) { s.lacksRoom, s.lastCrash = true, lacksRoomCause })
		r.end((*process).Kill)
	case wasDown && !mustBeDown:
		r.log.Info("the disk has room again, so the node starts")
		_ = r.startAfresh() // A failure is logged, and tried again.
	}
}
