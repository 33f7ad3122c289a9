package penalty

import (
	"cmp"
	"math"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// HoldingsPerBlock bounds the holdings that all slashes together charge in one block.
const HoldingsPerBlock = 4000

// unsettled holds the numbers of the penalties that are not yet wholly collected.
var unsettled = app.NewMap[uint64, struct{}]("unsettled")

// Settle fixes the slashes that fall due in this block, and collects some more of those that were
// fixed first.
func Settle(c *app.Context) error {
	var due []Record
	for number := range unsettled.All(c) {
		if r := get(c, number); r.SlashHeight <= c.Height {
			due = append(due, r)
		}
	}
	slices.SortStableFunc(due, func(a, b Record) int { return cmp.Compare(a.SlashHeight, b.SlashHeight) })
	budget := HoldingsPerBlock
	for _, r := range due {
		if r.SlashHeight == c.Height {
			r.fix(c)
		}
		if budget <= 0 {
			continue
		}
		if err := r.collect(c, &budget); err != nil {
			return err
		}
	}
	closeTabs(c)
	return nil
}

func (r *Record) fix(c *app.Context) {
	event := chain.Event{Kind: EventSlash, Amount: r.Amount(), Subject: r.Validator}
	if c.Rules >= chain.AssetRules {
		rest := r.openSequel(c)
		sequels.Set(c, r.Number, rest)
		if last := len(rest.Earlier) - 1; last >= 0 {
			event.Kind, event.Amount = EventRaise, r.Amount()-r.Collection.Fraction.Of(rest.Earlier[last].Stake)
		}
	}
	c.Emit(event)
}

func (r *Record) collect(c *app.Context, budget *int) (err error) {
	var tab *stake.Tab
	rest, found := sequels.Get(c, r.Number)
	if found {
		tab = &rest.Tab
	}
	if r.Settled, err = r.Collection.Collect(c, validators.Get(c, r.Validator), tab, budget); err != nil {
		return err
	}
	if found {
		sequels.Set(c, r.Number, rest)
	}
	if r.Settled {
		unsettled.Delete(c, r.Number)
	}
	r.save(c)
	return nil
}

// HorizonLimit returns the lowest provider height that an unsettled penalty is charged on, which
// the horizon must not pass. With none, it is the largest height.
func HorizonLimit(s app.State) uint64 {
	limit := uint64(math.MaxUint64)
	for number := range unsettled.All(s) {
		r := get(s, number)
		rest, _ := sequels.Get(s, number)
		limit = min(limit, rest.Tab.Lowest(&r.Collection))
	}
	return limit
}

// BlocksToSettle estimates how long the unsettled penalties will take, if holdings are of the
// usual weight and each has one redelegation to follow.
func BlocksToSettle(s app.State) uint64 {
	var visits uint64
	for number := range unsettled.All(s) {
		rest, _ := sequels.Get(s, number)
		visits += (rest.Tab.Passes() + 1) * stake.Holders(s, validators.Get(s, get(s, number).Validator).Number)
	}
	return SlashDelay + 1 + visits/HoldingsPerBlock
}

// CheckNotFrozen refuses a change of v's stake while a slash is part way through its holders, so
// that nobody can lengthen the collection by adding more.
func CheckNotFrozen(c *app.Context, v *validators.Record) error {
	for _, number := range []uint64{v.DoubleSignPenalty, v.DowntimePenalty} {
		if number != 0 && unsettled.Has(c, number) && get(c, number).SlashHeight < c.Height {
			return ErrUnsettled.Because("the stake of %s is frozen while its slash is collected; try again in a few blocks", v.Name)
		}
	}
	return nil
}
