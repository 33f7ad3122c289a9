package stake

import (
	"maps"
	"math/bits"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/provider/history"
	"harbor/internal/provider/validators"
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

// Collect charges holders of offender until they are all done or budget is used up. It takes from
// budget about one for each holding.
func (col *Collection) Collect(c *app.Context, offender *validators.Record, budget *int) (done bool, err error) {
	round := charging{c: c, horizon: history.Horizon(c), height: col.Height, budget: budget, unbonded: make(map[validators.Number]uint64)}
	var burned uint64
	done = true
	for key, h := range holdings.Within(c, holdingKey{offender.Number, col.Next}, 1) {
		if *budget <= 0 {
			col.Next, done = key.Holder, false
			break
		}
		*budget -= h.weight()
		before := col.Fraction.Of(col.Passed)
		col.Passed += h.bondedAfter(col.Height)
		if paid := round.charge(key, h, col.Fraction.Of(col.Passed)-before); paid > 0 {
			burned += paid
			c.Emit(chain.Event{Kind: EventCharge, From: key.Holder, Amount: paid, Subject: offender.Name})
		}
	}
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
	horizon, height uint64
	budget          *int
	// unbonded is what each validator's total has lost.
	unbonded map[validators.Number]uint64
}

// charge takes share, or what is left, from the lots that backed the offender at the height.
func (r *charging) charge(key holdingKey, h holding, share uint64) (paid uint64) {
	if share == 0 {
		return 0
	}
	own := editOf(key, h, r.horizon)
	edits := []*edit{own}
	var liable []*lot
	for i := range own.Lots {
		if l := &own.Lots[i]; l.Since <= r.height && (l.Left == 0 || l.Left > r.height) {
			liable = append(liable, l)
		}
	}
	for _, m := range own.Moves {
		if m.Latest <= r.height {
			continue
		}
		target := open(r.c, holdingKey{m.To, key.Holder}, r.horizon)
		*r.budget -= target.weight()
		edits = append(edits, target)
		for i := range target.Lots {
			if l := &target.Lots[i]; l.Origin == key.Validator && l.OriginSince <= r.height && l.Since > r.height {
				liable = append(liable, l)
			}
		}
	}
	paid = spread(share, liable)
	for _, e := range edits {
		if lost := e.bondedBefore - e.bonded(); lost > 0 {
			r.unbonded[e.key.Validator] += lost
		}
		e.save(r.c)
	}
	return paid
}

// spread takes share from lots in proportion to their amounts, or all that they hold if that is
// less. Each pays the rise in a running total, so the parts add up exactly.
func spread(share uint64, lots []*lot) (paid uint64) {
	var total, passed uint64
	for _, l := range lots {
		total += l.Amount
	}
	share = min(share, total)
	for _, l := range lots {
		passed += l.Amount
		high, low := bits.Mul64(share, passed)
		owed, _ := bits.Div64(high, low, max(total, 1))
		l.Amount -= owed - paid
		paid = owed
	}
	return paid
}
