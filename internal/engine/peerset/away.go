package peerset

// Away is the power of the other validators that can cast no vote through their own links.
type Away struct {
	// Unlinked have no link, and Trailing are behind by their own word.
	Unlinked, Trailing uint64
}

// Away is asked after every message, so it goes through the set only after a change.
func (s *Set) Away() Away {
	if s.away != nil {
		return *s.away
	}
	s.away = new(Away)
	for seat, member := range s.members.Members() {
		if s.Trails(seat) {
			s.away.Trailing += member.Power
		} else if seat != s.self && len(s.At(seat)) == 0 {
			s.away.Unlinked += member.Power
		}
	}
	return *s.away
}

// SetTrails records whether a peer is several blocks behind.
func (s *Set) SetTrails(p *Peer, trails bool) {
	if p.trails != trails {
		p.trails, s.away = trails, nil
	}
}
