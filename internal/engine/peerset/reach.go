package peerset

import (
	"cmp"
	"slices"

	"harbor/chain"
)

// IsMember reports whether a peer is still linked, and in the set.
func (s *Set) IsMember(p *Peer) bool { return p.Seat >= 0 && s.byID[p.ID] == p }

// IsPathBroken reports whether another seat has no link whose far end acknowledges what it is sent. No delay of a
// process makes it so. It asks the kernel, and so is not for every message.
func (s *Set) IsPathBroken(seat int) bool {
	return seat != s.self && !slices.ContainsFunc(s.At(seat), func(p *Peer) bool { return !s.network.IsStalled(p.ID) })
}

// Holders returns the members that hold any of some keys, each once, but for one peer.
func (s *Set) Holders(keys []chain.PublicKey, but *Peer) (once Audience) {
	for _, key := range keys {
		for _, p := range s.byKey[key] {
			if p.Seat >= 0 && p != but && !slices.Contains(once, p.ID) {
				once = append(once, p.ID)
			}
		}
	}
	return once
}

// Spread returns so many members for which suits is true, at all distances alike, and others at each call.
// Cuts follow geography, so such a few say what asking everyone would.
func (s *Set) Spread(count int, suits func(*Peer) bool) []*Peer {
	all := slices.DeleteFunc(slices.Clone(s.all), func(p *Peer) bool { return p.Seat < 0 || !suits(p) })
	if len(all) <= count {
		return all
	}
	trips := make(map[*Peer]int, len(all))
	for _, p := range all {
		trips[p] = int(s.Trip(p))
	}
	slices.SortStableFunc(all, func(a, b *Peer) int { return cmp.Compare(trips[a], trips[b]) })
	s.turn++
	few := make([]*Peer, count)
	for i := range few {
		few[i] = all[(s.turn+i*len(all)/count)%len(all)]
	}
	return few
}

// Afar returns a peer without a link, which holds the offer that carriers have brought from a member.
func (s *Set) Afar(member chain.PublicKey) *Peer {
	if s.afar[member] == nil {
		s.afar[member] = new(Peer)
	}
	return s.afar[member]
}

// Offerers returns whatever may hold a seat's offer. Its own link comes last.
func (s *Set) Offerers(seat int) []*Peer {
	if afar := s.afar[s.members.Members()[seat].Key]; afar != nil {
		return append([]*Peer{afar}, s.At(seat)...)
	}
	return s.At(seat)
}
