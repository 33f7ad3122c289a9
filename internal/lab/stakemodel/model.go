// Package stakemodel says what the provider must do with stake, in plain maps and its own arithmetic.
// The simulator and the tests of internal/crosschain hold every provider block to it.
//
// It keeps all history and shares no rule with the provider. It is meant for small networks whose
// settings and register of validators stay as founded, where one block collects any slash and pays all
// that is due.
//
// Its caller takes it through each block in the provider's own order: Begin, Convict for each proof,
// Transact for each transaction, Settle, Release, Elect, and Share.
package stakemodel

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A Model is the provider's stake, validators, penalties and rewards.
type Model struct {
	settings chain.Settings
	saw      func(what string)
	// past[h] is the provider after its block h.
	past  []moment
	now   chain.Time
	rules uint32
	// cutoff is where the horizon would be if no penalty held it.
	horizon, cutoff uint64
	// countsFrom has the blocks whose unbonding period is that of a later one.
	countsFrom map[uint64]uint64

	book
	standings map[string]*standing
	penalties []*Penalty
	// verdicts are the events that this block's proofs call for.
	verdicts []chain.Event

	purses map[chain.Asset]*purse
	// claims are the events that this block's claims call for.
	claims []chain.Event
}

type moment struct {
	time   chain.Time
	bonded map[Position]uint64
	set    *chain.Set
	rules  uint32
}

type standing struct {
	banned, jailed bool
	unjailedAt     uint64
	commission     commission
	// answered holds the one penalty of each offence.
	answered map[string]*Penalty
	// excused are the heights of downtime that a ban has excused, under version 4 of the rules.
	excused []uint64
	// adjourned are those of them that came while the ban's slash awaited a sweep, and resumesAt the block after that.
	adjourned []uint64
	resumesAt uint64
	// served are the terms that an unjailing has ended under version 4 of the rules.
	served []term
	// awaitsSeat holds from an unjailing to the next seat, and returns are the blocks that gave such seats under version 4.
	awaitsSeat bool
	returns    []uint64
}

// New starts from the founders' stake. It tells saw of each notable thing that happens, so that an
// idle run cannot pass for a good one.
func New(genesis *chain.Genesis, bonded map[Position]uint64, saw func(what string)) *Model {
	// No ledger starts from a genesis whose set is not valid.
	founders, _ := chain.NewSet(genesis.Validators)
	m := &Model{
		settings: genesis.Settings, saw: saw, past: []moment{{genesis.Time, maps.Clone(bonded), founders, genesis.Rules}},
		book: newBook(bonded), standings: map[string]*standing{}, purses: map[chain.Asset]*purse{}, countsFrom: map[uint64]uint64{},
	}
	for p := range bonded {
		m.standings[p.Validator] = &standing{answered: map[string]*Penalty{}, commission: commission{rate: 10 * chain.Percent, target: 10 * chain.Percent}}
	}
	return m
}

// Begin starts the next block, which runs under a version of Harbor's rules.
func (m *Model) Begin(time chain.Time, rules uint32) { m.now, m.rules, m.verdicts = time, rules, nil }

// height is that of the block being checked.
func (m *Model) height() uint64 { return uint64(len(m.past)) }

// Horizon returns the provider height through which stake has been released.
func (m *Model) Horizon() uint64 { return m.horizon }

// IsPunished reports whether a validator is banned or in jail.
func (m *Model) IsPunished(validator string) bool {
	return m.standings[validator].banned || m.IsJailed(validator)
}

// IsJailed reports whether a validator is in jail.
func (m *Model) IsJailed(validator string) bool { return m.standings[validator].jailed }

// Release demands the highest horizon that the rules allow, and the payment of all that left by then.
// Acknowledged is the lowest height that any consumer which still counts has matured through.
func (m *Model) Release(horizon, acknowledged uint64, events []chain.Event) error {
	isHeld := func(p *Penalty) bool { return m.holds(p, m.horizon+1) }
	for m.horizon < acknowledged && m.hasUnbonded(m.horizon+1) && !slices.ContainsFunc(m.penalties, isHeld) {
		m.horizon++
	}
	for m.cutoff = max(m.cutoff, m.horizon); m.rules >= chain.FairRules && m.cutoff < acknowledged && m.hasUnbonded(m.cutoff+1); {
		m.cutoff++
	}
	if horizon != m.horizon {
		return fmt.Errorf("its horizon is %d, where the periods, the consumers and the penalties call for %d", horizon, m.horizon)
	}
	var due []chain.Event
	for at, amount := range m.unbonding {
		if at.Left <= m.horizon {
			m.saw("payout")
			due = append(due, chain.Event{Kind: provider.EventPayout, To: at.Holder, Amount: amount, Subject: at.Validator})
			delete(m.unbonding, at)
		}
	}
	return sameEvents(due, events, provider.EventPayout)
}

// Acknowledge takes a running consumer's step from one height to another. If it is long enough to hide a halt, all that
// it passes over waits as long as its end.
func (m *Model) Acknowledge(before, after uint64) {
	s := &m.settings
	if m.rules < chain.WideRules || s.RetireAfter != chain.Never || m.past[after].time <= m.past[before].time.Add(max(s.TrustPeriod, s.UnbondingPeriod/64)) {
		return
	}
	for height := before + 1; height < after; height++ {
		m.countsFrom[height] = max(m.countsFrom[height], after)
	}
}

func (m *Model) hasUnbonded(height uint64) bool {
	height = max(height, m.countsFrom[height])
	if height == m.height() {
		return false
	}
	age := m.now.Since(m.past[height].time)
	if m.rules >= chain.AssetRules {
		age = min(age, chain.Duration(m.height()-height)*m.settings.BlockInterval)
	}
	return age >= m.settings.UnbondingPeriod
}

// Elect demands a set of the eligible validators with the most stake, and ends the block.
func (m *Model) Elect(set *chain.Set) error {
	m.noteReturns(set)
	m.past = append(m.past, moment{m.now, maps.Clone(m.bonded), set, m.rules})
	ranked := m.eligible()
	slices.SortFunc(ranked, func(a, b string) int { return cmp.Or(cmp.Compare(m.Stake(b), m.Stake(a)), cmp.Compare(a, b)) })
	ranked = ranked[:min(uint64(len(ranked)), m.settings.MaxValidators)]
	if set.Len() != len(ranked) {
		return fmt.Errorf("it elected %d validators, where %v have a seat", set.Len(), ranked)
	}
	for _, name := range ranked {
		if index, seated := set.ByName(name); !seated || set.Members()[index].Power != m.Stake(name) {
			return fmt.Errorf("it did not give %s the seat that its stake of %d earns", name, m.Stake(name))
		}
	}
	return nil
}

func (m *Model) eligible() (names []string) {
	for name, s := range m.standings {
		if !s.banned && !s.jailed && m.Stake(name) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// sameEvents demands that a block's events of some kinds are those that are due, in any order.
func sameEvents(due, events []chain.Event, kinds ...string) error {
	for _, event := range events {
		if !slices.Contains(kinds, event.Kind) {
			continue
		}
		i := slices.Index(due, event)
		if i < 0 {
			return fmt.Errorf("it has the event %+v, which is not due", event)
		}
		due = slices.Delete(due, i, i+1)
	}
	if len(due) > 0 {
		// The least is named, so that the message does not depend on the order of a map.
		return fmt.Errorf("it lacks %d events, such as %+v", len(due), slices.MinFunc(due, func(a, b chain.Event) int {
			return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b))
		}))
	}
	return nil
}
