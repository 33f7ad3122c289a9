package flow

import (
	"math"
	"time"

	"harbor/internal/engine/pace"
)

const (
	// diskReserve is the last part of a disk, of which each ledger may fill only a third. So a flood of one leaves the rest to the others.
	diskReserve = 1 << 30
	// diskBlocks is over how many blocks a ledger spreads what it may still fill, so that all which has been accepted fits.
	diskBlocks = 64
)

// A disk is what a ledger has taken of the room that it shares with its validator's other ledgers.
type disk struct {
	// free is the room that was left at readAt, and most the most that has been. Neither counts more than the reserve.
	free, most int64
	readAt     time.Duration
	// taken is the ledger's part of the difference. overdrawn is what it has saved since it had no room left.
	taken, overdrawn int64
}

// take takes the room that is left, or 0 if that is not known, after a block of so many bytes.
func (d *disk) take(free int64, bytes int, now time.Duration) {
	if free == 0 {
		free = diskReserve
	}
	if d.overdrawn += int64(bytes); d.room() > 0 {
		d.overdrawn = 0
	}
	d.free, d.readAt = min(free, diskReserve), now
	d.most = max(d.most, d.free)
	// What pruning has given back no longer counts.
	d.taken = min(d.taken+int64(bytes), d.most-d.free)
}

func (d *disk) room() int64 {
	if d.free == diskReserve || d.most == 0 {
		return math.MaxInt32 * diskBlocks
	}
	return max(d.free-2*d.taken, 0)
}

// blockBytes is the most that one block should hold.
func (d *disk) blockBytes() int { return int(d.room() / diskBlocks) }

// IsOutOfDisk reports whether the ledger has filled its part of a nearly full disk, and has gone on all the same, since a
// quorum has room. The node must then save no more blocks, or it would stop its validator's other nodes too.
func (w *Window) IsOutOfDisk() bool {
	d := &w.disk
	isOut := func() bool { return d.room() == 0 && d.overdrawn > d.free/16 }
	if now := w.Uptime(); isOut() && now >= d.readAt+pace.AskEvery {
		d.take(w.FreeBytes(), 0, now)
	}
	return isOut()
}
