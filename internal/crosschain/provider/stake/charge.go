package stake

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
)

// A Collection is a slash on its way through a validator's holders, in order of address.
type Collection struct {
	// Fraction is taken of what was bonded after provider block Height, which the horizon must not
	// pass until the collection is done.
	Fraction chain.Fraction
	Height   uint64
	// Next is the first address not yet charged, and Passed the stake of those before it.
	Next   chain.Address
	Passed uint64
	// Burned is less than Fraction of Passed only if earlier slashes left some holder too little.
	Burned uint64
}

// walk shows visit the next holders of offender with their shares, until they are all done or budget
// is used up. It takes from budget about one for each holding.
func (col *Collection) walk(c *app.Context, offender validators.Number, budget *int, visit func(holdingKey, holding, uint64)) (done bool) {
	for key, h := range holdings.Within(c, holdingKey{offender, col.Next}, 1) {
		if *budget <= 0 {
			col.Next = key.Holder
			return false
		}
		*budget -= h.weight()
		before := col.Fraction.Of(col.Passed)
		col.Passed += h.bondedAfter(col.Height)
		visit(key, h, col.Fraction.Of(col.Passed)-before)
	}
	return true
}

// Collect charges some more holders of offender, as budget allows, and enters what they pay in tab.
// A slash that was fixed under version 1 of the rules has no tab.
func (col *Collection) Collect(c *app.Context, offender *validators.Record, tab *Tab, budget *int) (done bool, err error) {
	if tab != nil && !tab.prepare(c, offender.Number, col.Burned, budget) {
		return false, nil
	}
	round := charging{
		c: c, offender: offender, horizon: history.Horizon(c), height: col.Height, budget: budget,
		unbonded: make(map[validators.Number]uint64),
	}
	var burned uint64
	done = col.walk(c, offender.Number, budget, func(key holdingKey, h holding, share uint64) {
		if tab == nil {
			burned += round.charge(key, h, share)
		} else {
			burned += tab.collect(c, key.Holder, share, func(due uint64) uint64 { return round.charge(key, h, due) })
		}
	})
	for _, number := range slices.Sorted(maps.Keys(round.unbonded)) {
		v := validators.Get(c, number.Name(c))
		v.Change(c, func() { v.Stake -= round.unbonded[number] })
	}
	col.Burned += burned
	return done, c.Burn(Pool, burned)
}

// charging is one block's part of a collection.
type charging struct {
	c               *app.Context
	offender        *validators.Record
	horizon, height uint64
	budget          *int
	// unbonded is what each validator's total has lost.
	unbonded map[validators.Number]uint64
}

// A liability is a lot that backed the offender at the height, and the validator that it is with now.
type liability struct {
	*lot
	validator validators.Number
}

// charge takes share, or what is left, from one holder.
func (r *charging) charge(key holdingKey, h holding, share uint64) (paid uint64) {
	if share == 0 {
		return 0
	}
	edits, liable := r.trace(editOf(key, h, r.horizon))
	var total, passed uint64
	for _, l := range liable {
		total += l.Amount
	}
	if share = min(share, total); share == 0 {
		return 0
	}
	r.c.Emit(chain.Event{Kind: EventCharge, From: key.Holder, Amount: share, Subject: r.offender.Name})
	// Like the holders, each lot pays the rise in a running total, so the parts add up exactly.
	for _, l := range liable {
		passed += l.Amount
		owed := proportion(share, passed, total)
		r.take(key.Holder, l, owed-paid)
		paid = owed
	}
	for _, e := range edits {
		e.save(r.c)
	}
	return paid
}

// proportion returns amount × part ÷ whole, rounded down. Part must be at most whole, which is not 0.
func proportion(amount, part, whole uint64) uint64 {
	high, low := bits.Mul64(amount, part)
	quotient, _ := bits.Div64(high, low, whole)
	return quotient
}

// trace finds the holder's liable lots, here and wherever it has redelegated to since.
func (r *charging) trace(own *edit) (edits []*edit, liable []liability) {
	edits = append(edits, own)
	for i := range own.Lots {
		if l := &own.Lots[i]; l.Since <= r.height && (l.Left == 0 || l.Left > r.height) {
			liable = append(liable, liability{l, r.offender.Number})
		}
	}
	for _, m := range own.Moves {
		if m.Latest <= r.height {
			continue
		}
		target := open(r.c, holdingKey{m.To, own.key.Holder}, r.horizon)
		*r.budget -= target.weight()
		edits = append(edits, target)
		for i := range target.Lots {
			if l := &target.Lots[i]; l.Origin == r.offender.Number && l.OriginSince <= r.height && l.Since > r.height {
				liable = append(liable, liability{l, m.To})
			}
		}
	}
	return edits, liable
}

func (r *charging) take(holder chain.Address, l liability, amount uint64) {
	if amount == 0 {
		return
	}
	l.Amount -= amount
	event := chain.Event{Kind: EventChargedBond, From: holder, Amount: amount, Subject: r.offender.Name}
	if l.validator != r.offender.Number {
		event.Subject = l.validator.Name(r.c)
	}
	if l.Left == 0 {
		r.unbonded[l.validator] += amount
	} else {
		event.Kind, event.Subject = EventChargedExit, fmt.Sprintf("%s/%d", event.Subject, l.Left)
	}
	r.c.Emit(event)
}
