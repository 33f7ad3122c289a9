package audit

import (
	"fmt"

	"harbor/chain"
)

// A sighting is someone's word on which block is final at a height.
type sighting struct {
	hash    chain.Hash
	witness string
}

// agreement checks that the blocks form one chain from the genesis, and that every other witness
// saw the same: each node, each client and, for a consumer, each packet that the provider took.
// A header's hash covers all before it, so agreeing on one is agreeing on its whole past.
type agreement struct {
	counter
	domain    chain.Domain
	parent    chain.Hash
	time      chain.Time
	height    uint64
	sightings map[uint64][]sighting
}

func newAgreement(genesis *chain.Genesis, sightings map[uint64][]sighting) *agreement {
	return &agreement{counter: counter{invariant: OneBlock}, domain: genesis.Domain, parent: genesis.Hash(), time: genesis.Time, sightings: sightings}
}

func (a *agreement) check(b *block) error {
	switch {
	case b.Domain != a.domain || b.Height != a.height+1 || b.Parent != a.parent:
		return fmt.Errorf("block %v does not follow block %v", b.hash, a.parent)
	case b.Time <= a.time:
		return fmt.Errorf("the block's time %v is not after its parent's", b.Time)
	}
	for _, seen := range a.sightings[b.Height] {
		if a.checked++; seen.hash != b.hash {
			return fmt.Errorf("%s has block %v, and another node has %v", seen.witness, seen.hash, b.hash)
		}
	}
	a.parent, a.time, a.height = b.hash, b.Time, b.Height
	return nil
}
