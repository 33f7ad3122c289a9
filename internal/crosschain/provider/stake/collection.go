package stake

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// A Collection is a slash on its way through a validator's holders, in order of address, under versions 1
// and 2 of the rules. Since then a Sweeper does that, and only Fraction and Burned are kept up.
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
	t := newTakings(c, offender, func(from, until uint64) (uint64, bool) { return col.Height, from <= col.Height && col.Height < until }, budget)
	done = col.walk(c, offender.Number, budget, func(key holdingKey, h holding, share uint64) {
		charge := func(due uint64) uint64 {
			if due == 0 {
				return 0
			}
			own := editOf(key, h, t.horizon)
			found := t.begin(own)
			for _, m := range own.Moves {
				t.follow(&found, m)
			}
			return t.charge(found, due)
		}
		if tab == nil {
			charge(share)
		} else {
			tab.collect(c, key.Holder, share, charge)
		}
	})
	col.Burned += t.Amount
	return done, t.Burn()
}
