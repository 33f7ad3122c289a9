package crosschain

import (
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

type standing struct {
	banned, jailed bool
	unjailedAt     uint64
	// open holds the one penalty of each offence.
	open map[string]*penalty
}

func (s *standing) eligible() bool { return !s.banned && !s.jailed }

func (s *standing) unjail(height uint64) {
	s.jailed, s.unjailedAt = false, height
	delete(s.open, provider.OffenceDowntime)
}

// An offence is a double-sign as the test committed it.
type offence struct {
	validator string
	// providerHeight is the P of its signers, and anchoredAt that of its anchor's.
	providerHeight, anchoredAt uint64
}

type penalty struct {
	validator, offence                 string
	providerHeight, stake, slashHeight uint64
	fraction                           chain.Fraction
}

func (p *penalty) of(stake uint64) uint64 { return stake * uint64(p.fraction) / 1_000_000 }

// takeEvidence reports whether evidence changed anything.
func (m *model) takeEvidence(evidence *chain.Evidence) bool {
	o := m.offences[evidence.First.Signature]
	if c := m.consumers[evidence.Ledger]; c != nil && c.state == provider.StateRetired || o.anchoredAt < m.horizon {
		m.seen["late evidence"]++
		return false
	}
	return m.convict(o.validator, provider.OffenceDoubleSign, o.providerHeight, m.settings.DoubleSignSlash)
}

func (m *model) takeDowntime(c *consumer, report *chain.Downtime) {
	s := m.standings[report.Validator]
	counts := report.FirstProviderHeight >= s.unjailedAt && report.FirstTime >= m.past[c.launch].time.Add(m.settings.LaunchGrace)
	// The report that bans must not shut out a heavier one in the same five blocks.
	if counts && (!s.banned || s.open[provider.OffenceDowntime] != nil) {
		m.convict(report.Validator, provider.OffenceDowntime, report.ProviderHeight, m.settings.DowntimeSlash)
	}
}

func (m *model) convict(validator, offence string, providerHeight uint64, fraction chain.Fraction) (changed bool) {
	s, stake := m.standings[validator], stakeOf(m.past[providerHeight].bonded, validator)
	if p := s.open[offence]; p != nil {
		heavier := stake > p.stake || stake == p.stake && providerHeight < p.providerHeight
		if !heavier || m.height() > p.slashHeight {
			return false
		}
		p.stake, p.providerHeight = stake, providerHeight
		m.seen["heavier evidence"]++
		return true
	}
	p := &penalty{validator, offence, providerHeight, stake, m.height() + 5, fraction}
	if m.penalties = append(m.penalties, p); s.open == nil {
		s.open = map[string]*penalty{}
	}
	s.open[offence] = p
	if offence == provider.OffenceDowntime && m.settings.DowntimeOutcome == chain.OutcomeJail {
		s.jailed = true
	} else {
		s.banned = true
	}
	m.seen[offence]++
	return true
}

func (m *model) dueSlashes() []*penalty {
	return slices.DeleteFunc(slices.Clone(m.penalties), func(p *penalty) bool { return p.slashHeight != m.height() })
}

// share is the rise in the fraction of the running total, in order of address.
func (m *model) share(p *penalty, holder string) uint64 {
	bonded := m.past[p.providerHeight].bonded
	var before uint64
	for _, earlier := range m.holders[:slices.Index(m.holders, holder)] {
		before += bonded[position{earlier, p.validator}]
	}
	return p.of(before+bonded[position{holder, p.validator}]) - p.of(before)
}

// checkLoss demands a holder's shares exactly, unless other slashes may have left it too little.
func (m *model) checkLoss(holder string, lost uint64, slashes []*penalty) {
	var least, most uint64
	for _, p := range slashes {
		most += m.share(p, holder)
	}
	for _, p := range slashes {
		share, held := m.share(p, holder), m.past[p.providerHeight].bonded[position{holder, p.validator}]
		least += min(share, minus(held, m.lostAfter(holder, p.providerHeight)+most-share))
	}
	require.True(m.t, least <= lost && lost <= most, "in block %d, %s lost %d, not %d to %d", m.height(), holder, lost, least, most)
	if lost < most {
		m.seen["holders with too little left"]++
	}
}

func (m *model) checkPenalties() {
	records := ledgertest.Ask(m.network.Provider, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties
	require.Len(m.t, records, len(m.penalties), "penalties after block %d", m.height())
	for i, p := range m.penalties {
		r := records[len(records)-1-i]
		require.Equal(m.t, *p, penalty{r.Validator, r.Offence, r.ProviderHeight, r.Stake, r.SlashHeight, r.Fraction})
		require.Equal(m.t, p.of(p.stake), r.Amount)
	}
}
