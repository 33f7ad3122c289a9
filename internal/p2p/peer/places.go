package peer

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

// strangersStay is how long a stranger keeps a contested place before another of its kind may take it.
const strangersStay = 20 * time.Second

// placeFor reports whether l may join, and whose place it then takes, if anyone's.
//
// Validators outside the set dial every member, so 64 of them fill every node of the network. A full node
// therefore lets strangers take turns. The older half of them stay, so that a flood cannot empty it.
func (r *roster) placeFor(l *link) (taken *link, found bool) {
	if !r.isStranger(l) {
		return nil, true
	}
	rivals := r.rivalsOf(l)
	if rivals == nil {
		return nil, true
	}
	if taken = hoarded(rivals, l); taken == nil {
		taken = givesWay(rivals[len(rivals)/2:], l)
	}
	return taken, taken != nil
}

// rivalsOf returns the strangers that fill a limit which one more would pass, oldest first, or nil if it has room.
func (r *roster) rivalsOf(stranger *link) []*link {
	neighbours := slices.DeleteFunc(slices.Clone(r.strangers), func(other *link) bool { return other.source != stranger.source })
	switch {
	case len(neighbours) >= maxStrangersPerSource && !isLoopback(stranger.source):
		return neighbours
	case len(r.strangers) >= maxStrangers:
		return r.strangers
	}
	return nil
}

// hoarded returns the newest link of the source with the most places, if that has two more than the newcomer's. Whoever
// came first thus keeps no more than an even share. Loopback is the operator's own.
func hoarded(rivals []*link, newcomer *link) (newest *link) {
	places := map[netip.Prefix]int{}
	for _, l := range rivals {
		if isLoopback(l.source) {
			continue
		}
		if places[l.source]++; newest == nil || places[l.source] >= places[newest.source] {
			newest = l
		}
	}
	if newest == nil || places[newest.source] < places[newcomer.source]+2 {
		return nil
	}
	return newest
}

// givesWay returns the holder whose place goes to a newcomer, or nil. Followers and strangers with a key can each
// claim half of the places at once. The choice is random, or every node would turn out the same peer.
func givesWay(holders []*link, newcomer *link) *link {
	var alike, unlike []*link
	for _, holder := range holders {
		if (len(holder.keys) == 0) == (len(newcomer.keys) == 0) {
			alike = append(alike, holder)
		} else {
			unlike = append(unlike, holder)
		}
	}
	choice := unlike
	if len(unlike) <= len(alike)+1 {
		choice = slices.DeleteFunc(alike, func(l *link) bool { return time.Since(l.greeted) < strangersStay })
	}
	if len(choice) == 0 {
		return nil
	}
	return choice[rand.N(len(choice))]
}
