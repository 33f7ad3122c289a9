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

// Liable returns the provider height that an outage is charged at, if it began at some P.
func (m *Model) Liable(onset uint64) uint64 { return max(onset, m.cutoff) }

// ConvictOfOnset takes the P at which a window's outage truly began.
func (m *Model) ConvictOfOnset(window *chain.Downtime, onset uint64) {
	if since := m.Liable(onset); m.rules >= chain.StrictRules && since < window.ProviderHeight {
		if _, seated := m.past[since].set.ByName(window.Validator); seated {
			m.convictAt(window, since)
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
