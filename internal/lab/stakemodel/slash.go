package stakemodel

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// Settle demands the bans, slashes and raises that are due among the block's own events, and no other.
// What each holder loses is fixed, and so are the places that may pay it, but not the split among them:
// the model checks the provider's split and then adopts it.
func (m *Model) Settle(events []chain.Event) error {
	m.resume()
	var due []*Penalty
	settle := m.slash
	for _, p := range m.penalties {
		if m.rules < chain.FairRules && p.SlashHeight == m.height() {
			due = append(due, p)
		} else if m.rules >= chain.FairRules && m.sweepIsDue(p) {
			due, settle = append(due, p), m.sweep
			m.pronounce(provider.EventSweep, p.Validator+"/"+p.Offence)
		}
	}
	err := sameEvents(m.verdicts, events, provider.OffenceDoubleSign, provider.OffenceDowntime,
		provider.EventGraver, provider.EventProven, provider.EventSweep, provider.EventBan, provider.EventJail)
	if err != nil {
		return err
	}
	left := queue(slices.DeleteFunc(slices.Clone(events), func(e chain.Event) bool {
		return !slices.Contains([]string{
			provider.EventSlash, provider.EventRaise, provider.EventCharge, provider.EventChargedBond, provider.EventChargedExit,
		}, e.Kind)
	}))
	for _, p := range due {
		if err := settle(p, &left); err != nil {
			return fmt.Errorf("the slash of %s: %w", p.Validator, err)
		}
	}
	if len(left) > 0 {
		return fmt.Errorf("it has the event %+v, which no slash calls for", left[0])
	}
	return nil
}

// A queue is the events that are still to be accounted for.
type queue []chain.Event

// next takes the first event, if it is of one of the kinds and from that account.
func (q *queue) next(from chain.Address, kinds ...string) (event chain.Event, found bool) {
	if len(*q) == 0 || (*q)[0].From != from || !slices.Contains(kinds, (*q)[0].Kind) {
		return chain.Event{}, false
	}
	event, *q = (*q)[0], (*q)[1:]
	return event, true
}

// slash is for versions 1 and 2 of the rules.
func (m *Model) slash(p *Penalty, events *queue) error {
	want := chain.Event{Kind: provider.EventSlash, Amount: p.Of(p.Stake), Subject: p.Validator}
	if p.fixed != nil {
		want.Kind, want.Amount = provider.EventRaise, want.Amount-*p.fixed
	}
	if got, _ := events.next(chain.Address{}, want.Kind); got != want {
		return fmt.Errorf("it has the event %+v, where the evidence calls for %+v", got, want)
	}
	p.fixed, p.unrecorded, p.stages = new(p.Of(p.Stake)), nil, append(p.stages, p.Verdict)
	for _, d := range m.debts(p) {
		paid, err := m.collect(p, d, []uint64{p.ProviderHeight}, p.ProviderHeight, events)
		if err != nil {
			return err
		}
		if m.rules >= chain.AssetRules {
			p.credit[d.holder] += paid
		} else {
			p.credit[d.holder] += d.amount
		}
	}
	if m.rules < chain.AssetRules && p.burned > 0 {
		p.unrecorded = new(p.ProviderHeight)
	} else if p.burned == 0 {
		clear(p.credit)
	}
	return nil
}

// collect follows one holder's charge. It backed the offender at some heights, and may pay with any
// stake that did from the height since on.
func (m *Model) collect(p *Penalty, d debt, heights []uint64, since uint64, events *queue) (paid uint64, _ error) {
	if d.amount == 0 {
		return 0, nil
	}
	// Only other slashes can have left a holder less than it owes.
	var least uint64
	for _, height := range heights {
		least = max(least, min(d.amount, minus(m.past[height].bonded[Position{d.holder, p.Validator}], m.lostAfter(d.holder, height))))
	}
	charge, found := events.next(d.holder, provider.EventCharge)
	if charge.Amount < least || charge.Amount > d.amount || found && charge.Subject != p.Validator {
		return 0, fmt.Errorf("%v pays %d, not %d to %d", d.holder, charge.Amount, least, d.amount)
	}
	if charge.Amount < d.amount {
		m.saw("holder with too little left")
	}
	p.burned += charge.Amount
	return charge.Amount, m.take(p, since, d.holder, charge.Amount, events)
}

// holders returns all accounts in order of address.
func (m *Model) holders() []chain.Address {
	return slices.SortedFunc(maps.Keys(m.accounts), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
}

type debt struct {
	holder chain.Address
	amount uint64
}

// debts returns what each holder owes, in order of address. Its share is the rise in the fraction of
// the running total. What the penalty still lacks is spread likewise over the unpaid parts of the shares.
func (m *Model) debts(p *Penalty) (debts []debt) {
	bonded := m.past[p.ProviderHeight].bonded
	var running, unpaid uint64
	for _, holder := range m.holders() {
		before := p.Of(running)
		running += bonded[Position{holder, p.Validator}]
		if part := minus(p.Of(running)-before, p.credit[holder]); part > 0 {
			debts, unpaid = append(debts, debt{holder, part}), unpaid+part
		}
	}
	lacking := min(p.Of(p.Stake)-p.burned, unpaid)
	if lacking < unpaid {
		m.saw("raise spread in proportion")
	}
	var passed uint64
	for i, d := range debts {
		debts[i].amount = lacking*(passed+d.amount)/unpaid - lacking*passed/unpaid
		passed += d.amount
	}
	return debts
}

// take follows the events that say where a holder's charge came from.
func (m *Model) take(p *Penalty, since uint64, holder chain.Address, charge uint64, events *queue) error {
	m.accounts[holder].losses[m.height()] += charge
	m.burned += charge
	for charge > 0 {
		event, found := events.next(holder, provider.EventChargedBond, provider.EventChargedExit)
		if !found || event.Amount > charge {
			return fmt.Errorf("the places that %v pays from do not add up to its charge", holder)
		}
		validator, left, isExit := strings.Cut(event.Subject, "/")
		at, kind := Place{Position: Position{holder, validator}}, "charge on bonded stake"
		var held bool
		if isExit {
			// A height that is no number names no withdrawal.
			at.Left, _ = strconv.ParseUint(left, 10, 64)
			held, kind = reduce(m.unbonding, at, event.Amount), "charge on unbonding stake"
		} else {
			held = reduce(m.bonded, at.Position, event.Amount)
		}
		if !held || !m.mayHoldStakeOf(at, p, since) {
			return fmt.Errorf("%+v takes stake that is not there, or never backed the offence", event)
		}
		if validator != p.Validator {
			kind += " that was redelegated"
		}
		m.saw(kind)
		charge -= event.Amount
	}
	return nil
}

// mayHoldStakeOf reports whether a place can hold units that backed a penalty's validator since a height.
func (m *Model) mayHoldStakeOf(at Place, p *Penalty, since uint64) bool {
	if at.Validator == p.Validator {
		return at.Left == 0 || at.Left > since
	}
	return slices.ContainsFunc(m.moves, func(mv move) bool {
		return mv.from == Position{at.Holder, p.Validator} && mv.to == at.Validator && mv.height > since &&
			(at.Left == 0 || at.Left >= mv.height)
	})
}
