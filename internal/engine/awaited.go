package engine

// Awaits reports whether the ledger seems to stand at this node's newest block, which a node that lacks the
// key of a seat cannot otherwise learn while there is no quorum without that seat. No validator is ahead, and
// with the seat, those at this height are too many for the rest to have gone on. An emptied disk shows nothing.
func (e *Engine) Awaits(validator string) bool {
	set := e.head.NextSigners
	own, seated := set.ByName(validator)
	if !seated || e.head.Height == 0 || e.isReplaying() {
		return false
	}
	power, heard := set.Members()[own].Power, false
	for seat, member := range set.Members() {
		level := false
		for _, p := range e.peers.At(seat) {
			if p.Claimed > e.head.Height+1 {
				return false
			}
			level = level || p.Claimed == e.head.Height+1
		}
		if level && seat != own {
			power, heard = power+member.Power, true
		}
	}
	return set.IsQuorum(power) || heard && set.IsOverThird(power)
}
