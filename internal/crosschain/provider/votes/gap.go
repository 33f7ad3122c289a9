package votes

import (
	"fmt"
	"slices"

	"harbor/chain"
)

// BlockGap is the name by which a motion with Terms changes that consumer's block gap, in its Settings.
const BlockGap = "block_gap"

// ChangesGap reports whether the motion changes a ledger's block gap.
func (m Motion) ChangesGap() bool {
	return m.Terms != nil && slices.ContainsFunc(m.Settings, func(change SettingChange) bool { return change.Name == BlockGap })
}

// AmendGap returns a ledger's block gap after the motion, or the reason why it could not stand.
func (m Motion) AmendGap(gap chain.Duration) (chain.Duration, error) {
	for _, change := range m.Settings {
		if change.Name != BlockGap {
			continue
		}
		if m.Terms.Ledger == chain.ProviderID {
			return 0, fmt.Errorf("only a consumer has a %s", BlockGap)
		}
		if err := gap.UnmarshalText([]byte(change.Value)); err != nil {
			return 0, fmt.Errorf("%s: %w", BlockGap, err)
		}
	}
	return gap, chain.CheckBlockGap(gap)
}
