package audit

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
)

// turns checks that a ledger makes quick blocks only while it has that term, that one leader makes all those of a
// turn and not too many, and that they hold nothing but transactions.
type turns struct {
	interval, gap chain.Duration
	// last is the newest block's header, and quick counts those since the last full block.
	last  chain.Header
	quick uint64
}

// isQuick reports whether the block leaves its turn open.
func (b *block) isQuick() bool { return b.attendance == nil && b.Height > 1 }

func (t *turns) check(b *block) error {
	parent := t.last
	if t.last = b.Header; !b.isQuick() {
		t.quick = 0
		t.followTerms(b)
		return nil
	}
	switch t.quick++; {
	case t.gap == 0:
		return errors.New("the record of attendance is missing, and the ledger has no block gap")
	case t.quick > uint64(2*t.interval/t.gap):
		return fmt.Errorf("it is quick block %d of one turn, at a gap of %v", t.quick, t.gap)
	case t.quick > 1 && b.Leader != parent.Leader:
		return fmt.Errorf("it is a quick block of %s in a turn of %s", b.Leader, parent.Leader)
	case len(b.deliveries) > 0 || b.moves > 0 || len(b.ownEvents()) > 0:
		return errors.New("it is a quick block, and holds more than transactions")
	case b.NextSigners != parent.NextSigners || b.NextProviderHeight != parent.NextProviderHeight || b.Log != parent.Log || b.MaturedThrough != parent.MaturedThrough:
		return errors.New("it is a quick block, and changes the set, the outbox or the acknowledgement")
	}
	return nil
}

// followTerms passes over what it cannot read, which the check of updates refuses.
func (t *turns) followTerms(b *block) {
	if b.Ledger == chain.ProviderID {
		return
	}
	for _, packet := range b.packets() {
		log, _ := packet.SplitTransfers()
		for _, entry := range log.Entries {
			update, _ := codec.Decode[chain.Update](entry)
			if update.Settings != nil {
				t.interval = update.Settings.BlockInterval
			}
			for _, notice := range update.Notices {
				if gap, carried := notice.BlockGap(); carried && notice.Ledger == b.Ledger && b.rules >= chain.ProvenRules {
					t.gap = gap
				}
			}
		}
	}
}
