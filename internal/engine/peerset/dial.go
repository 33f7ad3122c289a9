package peerset

import (
	"cmp"
	"slices"

	"harbor/chain"
	"harbor/internal/p2p/peer"
)

// FollowerLinks is how many validators a node without a key dials.
const FollowerLinks = 8

// A Plan says whom to dial.
type Plan struct {
	Slot  uint8
	Seeds []string
	// WholeSet is for a node with a key, even on standby, so that it can vote from its first block.
	WholeSet bool
	// Swap has a follower give up its links to the validators that it no longer dials, which it otherwise keeps.
	Swap bool
	// Previous is the set before the current one, or nil.
	Previous *chain.Set
	// Published is where the provider now has each validator, by name. A halted consumer's own set cannot learn it.
	Published map[string]string
}

// Dial tells the network whom to stay linked to. A follower gets other validators at each call.
func (s *Set) Dial(plan Plan) {
	var targets []peer.Target
	var known []chain.PublicKey
	members := s.members.Members()
	s.turn++
	for i := range members {
		member := members[(s.turn+i)%len(members)]
		if plan.Swap && i >= FollowerLinks {
			break
		}
		known = append(known, member.Key)
		for _, base := range slices.Compact([]string{member.Address, cmp.Or(plan.Published[member.Name], member.Address)}) {
			if address, ok := chain.SlotAddress(base, plan.Slot); ok && (plan.WholeSet || i < FollowerLinks) {
				targets = append(targets, peer.Target{Key: member.Key, Address: address})
			}
		}
	}
	if plan.Previous != nil {
		for _, member := range plan.Previous.Members() {
			known = append(known, member.Key)
		}
	}
	for _, seed := range plan.Seeds {
		targets = append(targets, peer.Target{Address: seed})
	}
	s.network.Know(known)
	s.network.Want(targets)
}
