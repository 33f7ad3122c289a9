package sim

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A stakeBook follows every unit of stake from the provider's events.
type stakeBook struct {
	bonded holdings
	// after holds bonded as it was after each provider block.
	after []holdings
	// exits are the withdrawals not yet paid, oldest first, and paid those that the newest block paid.
	exits []*exit
	paid  []payout
	// unseated are the validators that may hold no seat.
	unseated map[string]bool
}

// holdings say what each account has bonded to each validator.
type holdings map[string]map[chain.Address]uint64

type exit struct {
	validator string
	holder    chain.Address
	height    uint64
	amount    uint64
}

// A payout is an event, and the holder's oldest withdrawal from that validator, if it had any.
type payout struct {
	chain.Event
	of *exit
}

func newStakeBook(founding *provider.Founding) *stakeBook {
	s := &stakeBook{bonded: holdings{}, unseated: map[string]bool{}}
	for _, founder := range founding.Validators {
		s.bonded[founder.Name] = map[chain.Address]uint64{founder.Operator: founder.Stake}
	}
	for _, d := range founding.Delegations {
		s.bonded[d.Validator][d.Delegator] += d.Amount
	}
	s.remember()
	return s
}

func (s *stakeBook) remember() {
	copied := holdings{}
	for name, holders := range s.bonded {
		copied[name] = maps.Clone(holders)
	}
	s.after = append(s.after, copied)
}

func (s *stakeBook) enter(b *block) {
	s.paid = nil
	for _, event := range b.events {
		switch event.Kind {
		case provider.EventDelegate, provider.EventRedelegateTo:
			s.bonded[event.Subject][event.From] += event.Amount
		case provider.EventRedelegateFrom, provider.EventChargedBond:
			s.bonded[event.Subject][event.From] -= event.Amount
		case provider.EventUndelegate:
			s.bonded[event.Subject][event.From] -= event.Amount
			s.exit(event.Subject, event.From, b.Header.Height).amount += event.Amount
		case provider.EventChargedExit:
			name, height, _ := strings.Cut(event.Subject, "/")
			s.exit(name, event.From, must(strconv.ParseUint(height, 10, 64))).amount -= event.Amount
		case provider.EventPayout:
			s.pay(event)
		case provider.EventBan, provider.EventJail:
			s.unseated[event.Subject] = true
		}
		s.exits = slices.DeleteFunc(s.exits, func(e *exit) bool { return e.amount == 0 })
	}
	s.remember()
}

func (s *stakeBook) exit(validator string, holder chain.Address, height uint64) *exit {
	for _, e := range s.exits {
		if e.validator == validator && e.holder == holder && e.height == height {
			return e
		}
	}
	s.exits = append(s.exits, &exit{validator: validator, holder: holder, height: height})
	return s.exits[len(s.exits)-1]
}

func (s *stakeBook) pay(event chain.Event) {
	paid := payout{Event: event}
	if i := slices.IndexFunc(s.exits, func(e *exit) bool { return e.validator == event.Subject && e.holder == event.To }); i >= 0 {
		paid.of = s.exits[i]
		s.exits = slices.Delete(s.exits, i, i+1)
	}
	s.paid = append(s.paid, paid)
}

func (h holdings) total(validator string) (stake uint64) {
	for _, amount := range h[validator] {
		stake += amount
	}
	return stake
}

func (s *stakeBook) total(validator string) uint64 { return s.bonded.total(validator) }

// held is all that is bonded or unbonding.
func (s *stakeBook) held() (stake uint64) {
	for name := range s.bonded {
		stake += s.total(name)
	}
	for _, e := range s.exits {
		stake += e.amount
	}
	return stake
}
