package stakemodel

import (
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A term is the provider heights from one unjailing up to the next, and the penalty for their outages.
type term struct {
	from, until uint64
	penalty     *Penalty
}

// Onset returns the lowest provider height that a new report charges, by the P of its window's first block and of its last.
func (m *Model) Onset(validator string, first, last uint64) uint64 {
	seating := Seating(func(height uint64) (*chain.Set, uint32) { return m.past[height].set, m.past[height].rules })
	return max(seating.Tenth(validator, first, last, m.height()-1), m.cutoff)
}

// ConvictOfDowntime takes a true report of a window, by the P of its first block and of its last.
func (m *Model) ConvictOfDowntime(validator string, first, last uint64) {
	heights := []uint64{last}
	if since := m.Onset(validator, first, last); m.rules >= chain.StrictRules && since < last {
		if _, seated := m.past[since].set.ByName(validator); seated {
			heights = append(heights, since)
		}
	}
	s := m.standings[validator]
	served := slices.IndexFunc(s.served, func(t term) bool { return t.from <= first && last < t.until })
	for _, height := range heights {
		if first >= s.unjailedAt {
			m.Convict(validator, provider.OffenceDowntime, height)
		} else if served >= 0 && m.isNew(s.served[served].penalty, height) {
			m.saw("report after an unjailing")
			m.prove(s.served[served].penalty, height)
		}
	}
}
