package stakemodel

import (
	"cmp"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// SlashDelay is the number of blocks from a ban to its slash, and from a further proof to its sweep.
const SlashDelay = 5

// A Penalty is the one answer to one offence.
type Penalty struct {
	Verdict
	// fixed is the amount of the slash so far, or nil until it is first fixed.
	fixed *uint64
	// credit is what counts as paid by each holder, and burned what they did pay.
	credit map[chain.Address]uint64
	burned uint64
	// unrecorded is the P of a slash that burned something under version 1 of the rules. The provider
	// needs that stake to work out who paid, until it collects a raise.
	unrecorded *uint64
	// stages are the verdicts that the slash was fixed on before version 3, and docket is nil until that.
	stages []Verdict
	*docket
}

// A Verdict is what the provider's record of a penalty must say.
type Verdict struct {
	Validator, Offence                 string
	ProviderHeight, Stake, SlashHeight uint64
	Fraction                           chain.Fraction
}

// Of returns the verdict's fraction of a stake.
func (v Verdict) Of(stake uint64) uint64 { return stake * uint64(v.Fraction) / uint64(chain.Whole) }

// Paid returns what counts as a holder's payment toward the penalty.
func (p *Penalty) Paid(holder chain.Address) uint64 { return p.credit[holder] }

// holds reports whether the penalty still needs the stake from before a height, after this block.
func (m *Model) holds(p *Penalty, height uint64) bool {
	var needed []uint64
	if p.docket != nil {
		for _, s := range p.sweeps {
			needed = append(needed, s.heights...)
		}
	} else if p.SlashHeight > m.height() {
		needed = append(needed, p.ProviderHeight)
	}
	if len(needed) > 0 && p.unrecorded != nil {
		needed = append(needed, *p.unrecorded)
	}
	if adjourned := m.standings[p.Validator].adjourned; len(adjourned) > 0 {
		at, _ := m.heaviestOf(p, adjourned)
		needed = append(needed, at)
	}
	return len(needed) > 0 && slices.Min(needed) < height
}

// Penalties returns all that there have been, oldest first.
func (m *Model) Penalties() []*Penalty { return m.penalties }

// Convict takes a true proof of an offence by the stake after a provider block. It reports whether
// that changes anything.
func (m *Model) Convict(validator, offence string, providerHeight uint64) (changed bool) {
	s, stake := m.standings[validator], stakeOf(m.past[providerHeight].bonded, validator)
	switch p := s.answered[offence]; {
	case providerHeight < m.horizon:
		return false
	case p != nil && m.rules < chain.FairRules:
		return m.weigh(p, providerHeight, stake)
	case p != nil:
		if changed = m.isNew(p, providerHeight); changed {
			m.prove(p, providerHeight)
		}
		return changed
	case offence == provider.OffenceDowntime && s.banned:
		ban := s.answered[provider.OffenceDoubleSign]
		isAdjourned := m.rules >= chain.GuardedRules && ban.docket != nil && len(ban.proven) > 1 && len(ban.sweeps) > 0
		if isAdjourned {
			s.adjourned, s.resumesAt = append(s.adjourned, providerHeight), cmp.Or(s.resumesAt, ban.sweeps[len(ban.sweeps)-1].block+1)
		}
		if isAdjourned || m.rules < chain.AssetRules || m.settings.DowntimeSlash.Of(stake) <= m.slashSoFar(ban) {
			s.excused = slices.DeleteFunc(s.excused, func(height uint64) bool { return height < m.cutoff })
			if m.rules >= chain.StrictRules && !slices.Contains(s.excused, providerHeight) {
				s.excused = append(s.excused, providerHeight)
			}
			return false
		}
	}
	m.sentence(validator, offence, providerHeight)
	return true
}

// resume weighs the downtime that has waited for a sweep.
func (m *Model) resume() {
	for _, validator := range slices.Sorted(maps.Keys(m.standings)) {
		s := m.standings[validator]
		if s.resumesAt != m.height() {
			continue
		}
		ban := s.answered[provider.OffenceDoubleSign]
		at, stake := m.heaviestOf(ban, s.adjourned)
		if s.adjourned, s.resumesAt = nil, 0; s.answered[provider.OffenceDowntime] == nil && m.settings.DowntimeSlash.Of(stake) > m.slashSoFar(ban) {
			m.sentence(validator, provider.OffenceDowntime, at)
		}
	}
}

func (m *Model) sentence(validator, offence string, providerHeight uint64) {
	s, stake := m.standings[validator], stakeOf(m.past[providerHeight].bonded, validator)
	fraction, jails := m.settings.DoubleSignSlash, false
	if offence == provider.OffenceDowntime {
		fraction, jails = m.settings.DowntimeSlash, m.settings.DowntimeOutcome == chain.OutcomeJail
	}
	s.answered[offence] = &Penalty{
		Verdict: Verdict{validator, offence, providerHeight, stake, m.height() + SlashDelay, fraction},
		credit:  map[chain.Address]uint64{},
	}
	m.penalties = append(m.penalties, s.answered[offence])
	m.saw("penalty for " + offence)
	m.pronounce(offence, validator)
	if jails {
		s.jailed = true
		m.pronounce(provider.EventJail, validator)
	} else if !s.banned {
		s.banned = true
		m.pronounce(provider.EventBan, validator)
	}
	if offence == provider.OffenceDowntime {
		for _, height := range s.excused {
			m.Convict(validator, offence, height)
		}
		s.excused = nil
	}
}

// slashSoFar is what a report of downtime must exceed. From version 4 of the rules, a height counts before its sweep.
func (m *Model) slashSoFar(ban *Penalty) uint64 {
	stake := ban.Stake
	if m.rules >= chain.StrictRules && ban.docket != nil {
		for _, s := range ban.sweeps {
			_, most := m.heaviestOf(ban, s.heights)
			stake = max(stake, most)
		}
	}
	return ban.Of(stake)
}

func (m *Model) pronounce(kind, validator string) {
	m.verdicts = append(m.verdicts, chain.Event{Kind: kind, Subject: validator})
}

// weigh is for versions 1 and 2 of the rules, under which one height is charged.
func (m *Model) weigh(p *Penalty, providerHeight, stake uint64) (counts bool) {
	switch {
	case m.height() <= p.SlashHeight:
		if stake < p.Stake || stake == p.Stake && providerHeight >= p.ProviderHeight {
			return false
		}
		m.saw("heavier evidence")
	case !m.Counts(p.Validator, p.Offence, providerHeight):
		return false
	default:
		m.saw("graver offence")
		m.pronounce(provider.EventGraver, p.Validator)
		p.SlashHeight = m.height() + SlashDelay
	}
	p.Stake, p.ProviderHeight = stake, providerHeight
	return true
}
