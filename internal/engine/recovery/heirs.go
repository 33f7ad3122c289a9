package recovery

import (
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
)

// answerForLostKeys lets a validator that has replaced a lost key answer for its seat, as one that has lost its record. A halted
// ledger learns of the new key only in a block, which may need this node's vote. A retired one needs none, and a vote can end it.
func (r *Recovery) answerForLostKeys(h *height.Height) {
	newest := r.Checkpoint
	if newest == nil || newest.ProviderHeight <= h.Parent.NextProviderHeight || !r.IsHalted(h.Parent) || r.Seat.Retired() || r.Seat.Restart.IsUnsure() {
		return
	}
	for _, p := range r.Peers.All() {
		// One that has only rotated still holds its seat's key.
		heirSeat := p.SeatIn(newest.Set)
		if p.Seat >= 0 || p.Claimed != h.Number || heirSeat < 0 {
			continue
		}
		heir := newest.Set.Members()[heirSeat]
		seat, isSeated := h.Set.ByName(heir.Name)
		if !isSeated || seat == h.Self || len(r.Peers.At(seat)) > 0 {
			continue
		}
		if old := h.Member(seat); old.Operator == heir.Operator && !r.hasVouched(old.Key) {
			answer := consensus.Answer{Position: h.Round.Position, Lost: true}
			r.Seat.Restart.OnAnswer(old.Key, answer)
			r.Seat.Restart.OnIdle(old.Key, answer)
		}
	}
}
