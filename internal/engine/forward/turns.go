package forward

import (
	"time"

	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
)

// Turns returns the coming blocks. That of h is among them until it has been proposed, and again, with its next
// leader, from a little before this validator gives up on the round. gaveUp means that it has.
func (f *Forwarder) Turns(h *height.Height, gaveUp bool, alarm *pace.Alarm) []Turn {
	round, turns := h.Round, make([]Turn, 0, 1+len(h.Forecast))
	from := min(h.RoundStart(), max(alarm.Now, h.Due))
	warning := f.Pace.Patience() / 2
	if h.Parent.IsQuick() && round.Block.Stream().Len() == 0 {
		// Within a turn a distant validator waits a round trip longer than the quorum, which would skip without its transactions.
		warning += min(f.Rider.TripTo(h.Leader()), f.Pace.Patience())
	}
	doubted := gaveUp || round.GivesUpAt != 0 && !f.isCrowded() && alarm.Reached(round.GivesUpAt-warning)
	switch {
	case h.TurnGoesOn() && !doubted && !h.MissesTurn():
		turns = append(turns, Turn{Height: h.Turn, Leaders: []int{h.Leader()}, Cutoff: h.OnGrid, Open: round.Block.IsOpen() && alarm.Now > h.Due-pace.Lead(0), Lingers: true})
	case h.Final() != nil || h.Behind || h.Lock() != nil:
	case doubted:
		from = max(alarm.Now, h.Due)
		leaders := []int{f.nextLeader(h, alarm.Now)}
		// The others may not share this validator's doubt, as when it alone has benched the leader.
		if round.Block.Stream().Len() > 0 && round.Block.Proposal() == nil && h.Leader() != leaders[0] {
			leaders = append(leaders, h.Leader())
		}
		turns = append(turns, Turn{Height: h.Turn, Leaders: leaders, Cutoff: max(from, alarm.Now+pace.LongestTrip)})
	case round.Block.Proposal() == nil && (h.EndsAt == 0 || round.Round > 0) && (round.Lead == nil || !round.Lead.Ended()):
		turns = append(turns, Turn{Height: h.Turn, Leaders: []int{h.Leader()}, Cutoff: from, Open: round.Block.IsOpen()})
	}
	turns = laterTurns(turns, h.Forecast, h.Turn, h.OnGrid, from, h.Parent.Settings.BlockInterval.Std(), f.Pace.Usual())
	turns[0].Delayed = turns[0].Height > h.Turn && h.Lock() != nil && h.Final() == nil && h.IsOverdue(f.Pace, alarm.Now) && alarm.Reached(turns[0].Cutoff-pace.LongestTrip/2)
	return turns
}

// nextLeader returns the first leader of a later round that seems to be alive.
func (f *Forwarder) nextLeader(h *height.Height, now time.Duration) (seat int) {
	const farthest = 16
	for ahead := range uint32(farthest) {
		if seat = h.Schedule.Leader(h.Round.Round + 1 + ahead); f.Rider.MayLead(seat, now) {
			break
		}
	}
	return seat
}

// laterTurns appends the blocks that follow one with some number, which is due or was proposed at from, and whose
// place on the grid is at due. Each falls on the next point of the grid, so after a late block they come
// sooner than an interval apart. But none can be proposed before its parent is final, which takes usual.
func laterTurns(into []Turn, forecast height.Forecast, number uint64, due, from, interval, usual time.Duration) []Turn {
	for _, leaders := range forecast {
		late := max(from-due, 0)
		number, due = number+1, due+late-late%interval+interval
		from = max(due, from+usual*3/4)
		into = append(into, Turn{Height: number, Leaders: leaders, Cutoff: from})
	}
	return into
}
