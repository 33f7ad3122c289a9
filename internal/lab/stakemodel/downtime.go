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

// ConvictOfDowntime takes a true report of a window.
func (m *Model) ConvictOfDowntime(window *chain.Downtime) { m.convictAt(window, window.ProviderHeight) }

// Liable returns the provider height that a window's outage is first charged at, if it began at some P. The provider knows of no
// seat that it gave before version 4 of the rules.
func (m *Model) Liable(window *chain.Downtime, onset uint64) uint64 {
	lowest, wasOut := max(onset, m.cutoff), false
	for height := lowest; height < window.ProviderHeight; height++ {
		_, seated := m.past[height].set.ByName(window.Validator)
		if seated && (height == lowest || wasOut && m.past[height].rules >= chain.StrictRules) {
			return height
		}
		wasOut = !seated
	}
	return window.ProviderHeight
}

// ConvictOfOnset takes the P at which a window's outage truly began. A penalty that it opens has the window's end too.
func (m *Model) ConvictOfOnset(window *chain.Downtime, onset uint64) {
	if since := m.Liable(window, onset); m.rules >= chain.StrictRules && since < window.ProviderHeight {
		before := len(m.penalties)
		if m.convictAt(window, since); len(m.penalties) > before {
			m.ConvictOfDowntime(window)
		}
	}
}

// LastReturn returns the newest provider block, up to some height, that had to tell the consumers that a validator was
// back from jail, or 0.
func (m *Model) LastReturn(validator string, through uint64) uint64 {
	for _, height := range slices.Backward(m.standings[validator].returns) {
		if height <= through {
			return height
		}
	}
	return 0
}

// noteReturns comes before the block's set is added to the past.
func (m *Model) noteReturns(set *chain.Set) {
	for _, member := range set.Members() {
		s := m.standings[member.Name]
		if _, sat := m.past[m.height()-1].set.ByName(member.Name); s.awaitsSeat && !sat && m.rules >= chain.StrictRules {
			m.saw("return from jail")
			s.returns = append(s.returns, m.height())
		}
		s.awaitsSeat = false
	}
}

func (m *Model) convictAt(window *chain.Downtime, height uint64) {
	s, first, last := m.standings[window.Validator], window.FirstProviderHeight, window.ProviderHeight
	served := slices.IndexFunc(s.served, func(t term) bool { return t.from <= first && last < t.until })
	if first >= s.unjailedAt {
		m.Convict(window.Validator, provider.OffenceDowntime, height)
	} else if served >= 0 && m.isNew(s.served[served].penalty, height) {
		m.saw("report after an unjailing")
		m.prove(s.served[served].penalty, height)
	}
}
