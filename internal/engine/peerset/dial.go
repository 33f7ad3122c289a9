package peerset

import (
	"cmp"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/p2p/peer"
)

// FollowerLinks is how many validators a node without a key dials.
const FollowerLinks = 8

// A Dialer tells the network whom to stay linked to.
type Dialer struct {
	Peers *Set
	Slot  uint8
	Seeds []string
	// WholeSet is for a node with a key, even on standby, so that it can vote from its first block.
	WholeSet bool

	// previous is the set that signed the head, or nil, and current the one that signs next.
	previous, current *chain.Set
	// published is where the provider now has each validator, by name. A halted consumer's own set cannot learn it.
	published map[string]string
}

// Follow dials the peers' current members, unless they are reached as before. previous signed the head.
func (d *Dialer) Follow(previous *chain.Set) {
	before := d.current
	d.previous, d.current = previous, d.Peers.members
	if before == nil || !slices.EqualFunc(before.Members(), d.current.Members(), isReachedAlike) {
		d.Dial()
	}
}

// isReachedAlike ignores power, which may change at every block and moves no link.
func isReachedAlike(a, b chain.Validator) bool { return a.Key == b.Key && a.Address == b.Address }

// Locate takes the peer addresses that validators now publish, by name. Members are dialled there too.
func (d *Dialer) Locate(addresses map[string]string) {
	if !maps.Equal(addresses, d.published) {
		d.published = addresses
		d.Dial()
	}
}

// Dial gives a follower other validators at each call. It keeps its links to the earlier ones.
func (d *Dialer) Dial() { d.dial(false) }

// Swap is Dial for a follower that gives up its present links.
func (d *Dialer) Swap() { (&Dialer{Peers: d.Peers, Slot: d.Slot, Seeds: d.Seeds}).dial(true) }

func (d *Dialer) dial(swap bool) {
	s := d.Peers
	var targets []peer.Target
	var known []chain.PublicKey
	members := s.members.Members()
	s.turn++
	for i := range members {
		member := members[(s.turn+i)%len(members)]
		if swap && i >= FollowerLinks {
			break
		}
		known = append(known, member.Key)
		for _, base := range slices.Compact([]string{member.Address, cmp.Or(d.published[member.Name], member.Address)}) {
			if address, ok := chain.SlotAddress(base, d.Slot); ok && (d.WholeSet || i < FollowerLinks) {
				targets = append(targets, peer.Target{Key: member.Key, Address: address})
			}
		}
	}
	if d.previous != nil {
		for _, member := range d.previous.Members() {
			known = append(known, member.Key)
		}
	}
	for _, seed := range d.Seeds {
		targets = append(targets, peer.Target{Address: seed})
	}
	s.network.Know(known)
	s.network.Want(targets)
}
