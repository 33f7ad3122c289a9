package chain

// The versions of Harbor's own rules, which say what a block does whatever its application is. A
// program runs every version up to its newest, so that old blocks replay.
const (
	// FirstRules are those of release 0.1.0.
	FirstRules uint32 = 1
	// AssetRules brought transfers between ledgers, rewards, terms for a ledger's state and larger blocks.
	AssetRules uint32 = 2
	// FairRules brought turns that no minority can take, a penalty that every backer pays once, and an
	// owner for every unit.
	FairRules uint32 = 3
	// StrictRules keep a retired ledger verifiable, and close the ways in which a vote or a fault could
	// release, freeze or spare stake.
	StrictRules uint32 = 4
	// ProvenRules let clients prove what they had to guess: that a ledger is running, and where it ended.
	ProvenRules uint32 = 5
	// GuardedRules tie a change of keys to the keys that it replaces, charge a module for all that it makes a
	// node do, and let no order of arrival change a penalty or hold back a pause.
	GuardedRules uint32 = 6
	// WideRules make room for 300,000 transactions in a block, and bound what one ledger can add to another's state.
	WideRules   uint32 = 7
	NewestRules        = WideRules
)

// EventRules is the kind of the event in a block that moves its ledger to newer rules. Its Subject
// is their version.
const EventRules = "rules"

// MovesRules reports whether the delivery is the mark that moves a ledger to the next version of the
// rules. The mark is a delivery with no content, and only other marks may come before it in a block.
//
// Every program can decode it, and none that lacks that version votes for it. So the block's
// certificate is itself the proof that a quorum runs the new rules.
func (d *Delivery) MovesRules() bool { return d.Packet == nil && d.Evidence == nil }

// Relayed returns the body's packets and evidence: its deliveries between the marks of a move and that of nonces.
func (b *Body) Relayed() []Delivery {
	relayed := b.Deliveries[b.Moves():]
	if last := len(relayed) - 1; last >= 0 && relayed[last].IsNonceMark() {
		return relayed[:last]
	}
	return relayed
}

// Moves returns by how many versions the block moves its ledger's rules.
func (b *Body) Moves() (count uint32) {
	for int(count) < len(b.Deliveries) && b.Deliveries[count].MovesRules() {
		count++
	}
	return count
}
