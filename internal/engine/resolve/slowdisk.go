package resolve

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
)

// slowDisk tells when a node cannot flush quick blocks one by one as fast as they come. It then fetches them with their
// results, and flushes a turn of them at once. That takes more of its link, so no other node does it.
type slowDisk struct {
	// saveTakes is a moving average over the saves that flushed quick blocks.
	saveTakes time.Duration
	// sharesFlushes holds from when the node has fallen behind until it is level, since each change wastes the requests under way.
	sharesFlushes bool
}

// OnSaved takes the time that the block of h took to save, together with so many after it.
func (r *Resolver) OnSaved(h *height.Height, sequel int, took time.Duration) {
	isQuick, wasInLog := h.IsQuick(h.Final().Block), sequel == 0 && h.LogRead
	if !wasInLog && (isQuick || sequel > 0) {
		r.saveTakes += (took - r.saveTakes) / 4
	}
	isBusy := isQuick || h.Parent.IsQuick()
	r.sharesFlushes = isBusy && r.saveTakes > r.Pace.Gap()*3/4 && (h.IsHistory() || r.sharesFlushes && (h.Behind || wasInLog || r.isVerySlow()))
}

// isVerySlow reports whether the disk has time for only one flush in a turn, besides catching up.
func (r *Resolver) isVerySlow() bool { return r.saveTakes > r.Pace.Period()/3 }

// AwaitsRestOfTurn reports whether a final block should wait for the quick blocks after it. Quick blocks that come without this
// node show that the ledger does not need its vote.
func (s *Search) AwaitsRestOfTurn(block *chain.Block, alarm *pace.Alarm) bool {
	h, period := s.height, s.Pace.Period()
	if !s.sharesFlushes || !s.isVerySlow() || block.IsQuick() && !h.Behind || h.LogRead {
		return false
	}
	turnBegan := block.Header.Time
	if block.IsQuick() {
		turnBegan = h.Parent.LastFull().Time
	}
	overdueAt := alarm.Now + period + s.Pace.LedgersPatience() - s.AgreedTime().Since(turnBegan).Std()
	return !alarm.Reached(min(overdueAt, h.OpenedAt+period)) && !s.Sync.HasRestOfTurn(h.Number)
}
