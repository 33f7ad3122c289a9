package standing

import (
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/voting"
)

// Absent names the validators that seem to be down. It informs people, and no rule depends on it.
//
// Blocks say who attends. A ledger that has stopped makes none, so there it goes by who answers this node,
// and goes on doing so until new blocks can tell.
func (w *Watcher) Absent(h *height.Height, tallies *voting.Tallies) (names []string) {
	blocks := max(int(pace.AbsentAfter/h.Parent.Settings.BlockInterval.Std()), 2)
	stopped := w.IsStalled(h) || tallies.HasJustResumed()
	for seat, member := range h.Set.Members() {
		missed := tallies.Missed(member.Name)
		silent := (stopped || missed > 0) && w.touch.IsSilent(seat, w.Uptime())
		// While nothing is final, a validator that has come back cannot attend.
		if silent || missed >= blocks && (!stopped || !w.touch.WholeSet) {
			names = append(names, member.Name)
		}
	}
	return names
}

// Awaits reports whether the ledger seems to stand at this node's newest block, which a node that lacks the
// key of a seat cannot otherwise learn while there is no quorum without that seat. No validator is ahead, and
// with the seat, those at this height are too many for the rest to have gone on. An emptied disk shows nothing.
func (w *Watcher) Awaits(h *height.Height, validator string) bool {
	set := h.Set
	own, seated := set.ByName(validator)
	if !seated || h.Parent.Height == 0 || w.isReplaying(h) {
		return false
	}
	power, heard := set.Members()[own].Power, false
	for seat, member := range set.Members() {
		level := false
		for _, p := range w.Peers.At(seat) {
			if p.Claimed > h.Number {
				return false
			}
			level = level || p.Claimed == h.Number
		}
		if level && seat != own {
			power, heard = power+member.Power, true
		}
	}
	return set.IsQuorum(power) || heard && set.IsOverThird(power)
}
