package chain

import "fmt"

// A consumer whose term block_gap is not zero makes quick blocks, from ProvenRules on. The gap is the least time
// between two blocks.
//
// Among 150 validators across continents, a gap of 70 ms more than halves the wait for a receipt at p99. It is off by
// default, since a busy ledger then takes about twice the processor time, and keeps 9 to 14 times as many headers.
// Set it on a ledger whose users wait for each receipt. See journal/turns.md and journal/quick-blocks.md.
const (
	MinBlockGap = 10 * Millisecond
	MaxBlockGap = MaxBlockInterval / 2
)

// CheckBlockGap refuses a gap that no ledger could have. Zero means no quick blocks.
func CheckBlockGap(gap Duration) error {
	if gap != 0 && (gap < MinBlockGap || gap > MaxBlockGap) {
		return fmt.Errorf("the block gap must be 0, or from %v to %v, not %v", MinBlockGap, MaxBlockGap, gap)
	}
	return nil
}

// GapNotice tells a consumer of its new block gap. It travels in the fields of Terms, as a StateNotice does.
func GapNotice(ledger LedgerID, gap Duration) Notice {
	return Notice{Ledger: ledger, Kind: NoticeBlockGap, Terms: &Terms{Fee: uint64(gap)}}
}

// BlockGap returns what a notice of GapNotice carries.
func (n *Notice) BlockGap() (gap Duration, carried bool) {
	if n.Kind != NoticeBlockGap || n.Terms == nil {
		return 0, false
	}
	return Duration(n.Terms.Fee), true
}

// MostGapsPerTurn bounds the blocks of a turn, whatever the interval.
const MostGapsPerTurn = 50

// GapWithin returns the gap that a ledger with that term keeps at a block interval, or 0 if no quick block fits.
func GapWithin(interval, gap Duration) Duration {
	if gap == 0 || 2*gap > interval {
		return 0
	}
	return max(gap, (interval+MostGapsPerTurn-1)/MostGapsPerTurn)
}

// MostQuickBlocks returns how many a turn may have. That is twice as many as fit, since a turn may run late.
func MostQuickBlocks(interval, gap Duration) uint64 {
	if gap = GapWithin(interval, gap); gap == 0 {
		return 0
	}
	return uint64(2 * interval / gap)
}

// IsQuick reports whether a valid block is a quick one, which leaves its turn open. Only those and the first
// block record no attendance.
func (b *Block) IsQuick() bool { return b.Header.Height > 1 && len(b.Body) > 0 && b.Body[0] == 0 }
