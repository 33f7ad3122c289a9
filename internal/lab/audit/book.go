package audit

import (
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
)

// A book is the audit's own account of all stake. It is a plain journal of who moved how much when,
// and shares nothing with the provider's lots and queues.
type book struct {
	validators map[string]*validator
	// total is all that is bonded or unbonding.
	total uint64
	// horizon is that of the newest block checked.
	horizon uint64
}

type validator struct {
	// Validator.Power is the sum of bonded.
	chain.Validator
	banned, jailed, left bool
	unjailedAt           uint64
	// served are the terms that an unjailing has ended under version 4 of the rules.
	served []term
	// unjailedEarly is its last unjailing under earlier rules, or 0.
	unjailedEarly uint64
	// doubleSigned has the provider heights of all the evidence against it that the provider was shown in time.
	doubleSigned map[uint64]bool
	bonded       map[chain.Address]uint64
	// exits are each holder's waiting withdrawals, oldest first.
	exits map[chain.Address][]exit
	// journal has every change of bonded since the horizon, oldest first.
	journal []change
}

type exit struct{ height, amount uint64 }

type change struct {
	height  uint64
	holder  chain.Address
	in, out uint64
	// to is the validator that a redelegation went to.
	to string
}

func newBook(first *statement) *book {
	b := &book{validators: map[string]*validator{}}
	for _, record := range first.validators {
		v := b.register(chain.Validator{Name: record.Name, Key: record.Key, Operator: record.Operator, Address: record.Address})
		for _, delegator := range first.delegators[record.Name] {
			v.bonded[delegator.Account] = delegator.Amount
			v.Power += delegator.Amount
		}
		b.total += v.Power
	}
	return b
}

func (b *book) register(record chain.Validator) *validator {
	v := &validator{Validator: record, doubleSigned: map[uint64]bool{}, bonded: map[chain.Address]uint64{}, exits: map[chain.Address][]exit{}}
	b.validators[v.Name] = v
	return v
}

func (b *book) named(name string) (*validator, error) {
	if v := b.validators[name]; v != nil {
		return v, nil
	}
	return nil, fmt.Errorf("there is no validator %q", name)
}

// advance moves the horizon, and forgets what no penalty can ask about any more.
func (b *book) advance(horizon uint64) {
	b.horizon = horizon
	for _, v := range b.validators {
		for len(v.journal) > 0 && v.journal[0].height <= horizon {
			v.journal = v.journal[1:]
		}
	}
}

func (v *validator) apply(c change) error {
	held := v.bonded[c.holder] + c.in
	if held < c.out {
		return fmt.Errorf("%d left the stake of %v with %s, which was only %d", c.out, c.holder, v.Name, held)
	}
	if v.bonded[c.holder] = held - c.out; held == c.out {
		delete(v.bonded, c.holder)
	}
	v.Power += c.in - c.out
	v.journal = append(v.journal, c)
	return nil
}

// startExit adds to the holder's withdrawal of this block.
func (v *validator) startExit(holder chain.Address, height, amount uint64) {
	exits := v.exits[holder]
	if last := len(exits) - 1; last >= 0 && exits[last].height == height {
		exits[last].amount += amount
		return
	}
	v.exits[holder] = append(exits, exit{height, amount})
}

// reduceExit takes from the withdrawal that began at a height.
func (v *validator) reduceExit(holder chain.Address, height, amount uint64) error {
	exits := v.exits[holder]
	i := slices.IndexFunc(exits, func(e exit) bool { return e.height == height })
	if i < 0 || exits[i].amount < amount {
		return fmt.Errorf("%v has no withdrawal of %d from %s that began at height %d", holder, amount, v.Name, height)
	}
	if exits[i].amount -= amount; exits[i].amount == 0 {
		exits = slices.Delete(exits, i, i+1)
	}
	if v.exits[holder] = exits; len(exits) == 0 {
		delete(v.exits, holder)
	}
	return nil
}

// after returns who held how much after a provider block, by undoing the journal.
func (v *validator) after(height uint64) map[chain.Address]uint64 {
	held := maps.Clone(v.bonded)
	for _, c := range slices.Backward(v.journal) {
		if c.height > height {
			held[c.holder] += c.out - c.in
		}
	}
	return held
}

// most returns the most that each holder held after any of some provider blocks.
func (v *validator) most(heights []uint64) map[chain.Address]uint64 {
	heights = slices.Sorted(slices.Values(heights))
	held, journal := v.after(heights[0]), v.journal
	most := maps.Clone(held)
	for _, height := range heights {
		var changed []chain.Address
		for ; len(journal) > 0 && journal[0].height <= height; journal = journal[1:] {
			if c := journal[0]; c.height > heights[0] {
				held[c.holder], changed = held[c.holder]+c.in-c.out, append(changed, c.holder)
			}
		}
		for _, holder := range changed {
			most[holder] = max(most[holder], held[holder])
		}
	}
	return most
}

// changesBy counts a holder's changes of stake since the horizon.
func (b *book) changesBy(holder chain.Address) (count int) {
	for _, v := range b.validators {
		for _, c := range v.journal {
			if c.holder == holder {
				count++
			}
		}
	}
	return count
}
