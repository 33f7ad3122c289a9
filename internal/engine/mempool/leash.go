package mempool

// A leash bounds the waste that a pool passes on. No test at the door sees everything: a sender can spend its
// funds through another node, or time an expiry to the millisecond. So once many transactions have left a
// pool unsaved, each owner is trusted only for a few, and for a multiple of what it has just had saved.
type leash struct {
	// waste counts the ready entries that have left unsaved, less wastePerBlock for each block since.
	waste int
	// saved is each owner's weight in the last block. It is nil while the leash is off.
	saved map[Owner]int
}

const (
	// wastePerBlock costs a leader less than what a validator's budget there earns for a block.
	wastePerBlock = 128
	// mostWaste is forgotten within 120 blocks.
	mostWaste = 120 * wastePerBlock

	leashedWeight = 64 * minWeight
	leashGrowth   = 4
)

// onBlock takes the entries that were ready before a sweep.
func (l *leash) onBlock(entries []*Entry, wasted int) {
	l.waste, l.saved = min(max(l.waste+wasted-wastePerBlock, 0), mostWaste), nil
	if l.waste <= wastePerBlock {
		return
	}
	l.saved = map[Owner]int{}
	for _, e := range entries {
		if e.saved {
			l.saved[e.Owner] += weight(e.Tx)
		}
	}
}

func (l *leash) isOn() bool { return l.saved != nil }

// lets reports whether an owner that holds some weight may add to it.
func (l *leash) lets(owner Owner, held int) bool {
	return !l.isOn() || held < leashedWeight+leashGrowth*l.saved[owner]
}
