package stakemodel

import (
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A docket is what a penalty knows from version 3 of the rules: which heights are proven, and the most that
// each holder had at those that were swept.
type docket struct {
	proven map[uint64]bool
	// sweeps are those still to come, in order.
	sweeps      []*sweep
	peaks, owed map[chain.Address]uint64
	// heaviest is the stake at the verdict's provider height.
	heaviest uint64
}

type sweep struct {
	block   uint64
	heights []uint64
}

// Counts reports whether a proof would change a penalty whose slash is already fixed. Between two blocks,
// it answers for the next.
func (m *Model) Counts(validator, offence string, providerHeight uint64) bool {
	p := m.standings[validator].answered[offence]
	switch {
	case p == nil || p.fixed == nil || m.rules < chain.AssetRules:
		return false
	case m.rules >= chain.FairRules:
		return m.isNew(p, providerHeight)
	case m.height() <= p.SlashHeight || providerHeight < m.horizon || m.isFinal(p):
		return false
	}
	return 10*stakeOf(m.past[providerHeight].bonded, validator) > 11*p.Stake
}

func (m *Model) isFinal(p *Penalty) bool { return p.unrecorded != nil && *p.unrecorded < m.horizon }

func (m *Model) isNew(p *Penalty, providerHeight uint64) bool {
	return providerHeight >= m.cutoff && !m.isFinal(p) && providerHeight != p.ProviderHeight && (p.docket == nil || !p.proven[providerHeight])
}

// openDocket takes a penalty over from the earlier rules, with every height that it was fixed on or was about to be.
func (m *Model) openDocket(p *Penalty) {
	if p.docket != nil {
		return
	}
	p.docket = &docket{proven: map[uint64]bool{}, peaks: map[chain.Address]uint64{}, owed: map[chain.Address]uint64{}}
	for _, v := range append(slices.Clone(p.stages), p.Verdict) {
		m.record(p, v.ProviderHeight, max(p.SlashHeight, m.height()))
	}
	if len(p.stages) > 0 {
		m.saw("penalty taken over from earlier rules")
		p.Verdict = p.stages[len(p.stages)-1]
	}
	p.heaviest = p.Stake
}

// prove adds a height that isNew.
func (m *Model) prove(p *Penalty, providerHeight uint64) {
	wasSettled := p.docket == nil && p.SlashHeight < m.height()
	if m.openDocket(p); wasSettled && len(p.sweeps) > 0 && !p.proven[providerHeight] {
		// What was settled before is swept by itself.
		p.sweeps = append(p.sweeps, &sweep{block: m.height() + SlashDelay})
	}
	if m.record(p, providerHeight, m.height()+SlashDelay); p.fixed == nil {
		m.saw("heavier evidence")
		p.ProviderHeight, p.Stake = m.heaviestOf(p, p.sweeps[0].heights)
		p.heaviest = p.Stake
	} else {
		m.saw("further offence")
	}
}

func (m *Model) record(p *Penalty, providerHeight, block uint64) {
	if providerHeight < m.horizon || p.proven[providerHeight] {
		return
	}
	if len(p.sweeps) == 0 {
		p.sweeps = append(p.sweeps, &sweep{block: block})
	}
	last := p.sweeps[len(p.sweeps)-1]
	p.proven[providerHeight], last.heights = true, append(last.heights, providerHeight)
	m.pronounce(provider.EventProven, fmt.Sprintf("%s/%s/%d", p.Validator, p.Offence, providerHeight))
}

// heaviestOf returns the lowest of the heights with the most stake.
func (m *Model) heaviestOf(p *Penalty, heights []uint64) (at, most uint64) {
	for _, height := range slices.Sorted(slices.Values(heights)) {
		if stake := stakeOf(m.past[height].bonded, p.Validator); stake > most {
			at, most = height, stake
		}
	}
	return at, most
}

// sweepIsDue also takes over a penalty whose slash the earlier rules left to come.
func (m *Model) sweepIsDue(p *Penalty) bool {
	if p.SlashHeight >= m.height() {
		m.openDocket(p)
	}
	return p.docket != nil && len(p.sweeps) > 0 && p.sweeps[0].block == m.height()
}

// sweep demands that each holder whose peak has risen pays what that adds to the fraction of all peaks.
func (m *Model) sweep(p *Penalty, events *queue) error {
	heights, before := p.sweeps[0].heights, p.Of(p.Stake)
	p.sweeps, p.unrecorded = p.sweeps[1:], nil
	var announced chain.Event
	if len(*events) > 0 && (*events)[0].Subject == p.Validator {
		// A raise for this validator's other offence is not to be taken for this one's.
		if kind := (*events)[0].Kind; p.fixed == nil || kind == provider.EventRaise && m.raises(p, heights) {
			announced, _ = events.next(chain.Address{}, provider.EventSlash, provider.EventRaise)
		}
	}
	since := slices.Min(slices.DeleteFunc(slices.Collect(maps.Keys(p.proven)), func(height uint64) bool { return height < m.horizon }))
	debts, sum := m.sweepDebts(p, heights)
	for _, d := range debts {
		p.peaks[d.holder], p.owed[d.holder] = d.peak, d.owed
		paid, err := m.collect(p, debt{d.holder, minus(d.owed, p.credit[d.holder])}, heights, since, events)
		if err != nil {
			return err
		}
		p.credit[d.holder] += paid
	}
	at, most := m.heaviestOf(p, heights)
	// Payments for heights that the horizon passed under earlier rules are in no peak.
	for sum = max(sum, most); p.Of(sum) < p.burned; {
		sum++
	}
	if sum > p.Stake {
		if p.Stake, p.SlashHeight = sum, m.height(); most > p.heaviest {
			p.ProviderHeight, p.heaviest = at, most
		}
	}
	var want chain.Event
	if p.fixed == nil {
		want = chain.Event{Kind: provider.EventSlash, Amount: p.Of(p.Stake), Subject: p.Validator}
	} else if rise := p.Of(p.Stake) - before; rise > 0 {
		m.saw("graver offence")
		want = chain.Event{Kind: provider.EventRaise, Amount: rise, Subject: p.Validator}
	}
	if p.Stake > p.heaviest {
		m.saw("peaks at different heights")
	}
	if p.fixed = new(p.Of(p.Stake)); announced != want {
		return fmt.Errorf("it has the event %+v, where the evidence calls for %+v", announced, want)
	}
	return nil
}

// raises reports whether a sweep can add to the amount of a penalty.
func (m *Model) raises(p *Penalty, heights []uint64) bool {
	debts, sum := m.sweepDebts(p, heights)
	burned := p.burned
	for _, d := range debts {
		burned += minus(d.owed, p.credit[d.holder])
	}
	return max(p.Of(sum), burned) > p.Of(p.Stake)
}

type standingDebt struct {
	holder     chain.Address
	peak, owed uint64
}

// sweepDebts returns the peak and the whole debt of each holder at some heights, and the sum of all peaks.
func (m *Model) sweepDebts(p *Penalty, heights []uint64) (debts []standingDebt, sum uint64) {
	for _, peak := range p.peaks {
		sum += peak
	}
	for _, holder := range m.holders() {
		var held uint64
		for _, height := range heights {
			held = max(held, m.past[height].bonded[Position{holder, p.Validator}])
		}
		if rise := minus(held, p.peaks[holder]); held > 0 {
			debts = append(debts, standingDebt{holder, p.peaks[holder] + rise, p.owed[holder] + p.Of(sum+rise) - p.Of(sum)})
			sum += rise
		}
	}
	return debts, sum
}
