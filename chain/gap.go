package chain

import "fmt"

// A consumer whose term block_gap is not zero makes quick blocks, from ProvenRules on. The gap is the least time
// between two blocks of one leader.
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
