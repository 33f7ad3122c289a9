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
	joinExcused(c)
	settle := sweepDue
	if c.Rules < chain.FairRules {
		settle = collectDue
	}
	if err := settle(c); err != nil {
		return err
	}
	closeTabs(c)
	dropExpired(c)
	dropExcused(c)
	return nil
}

func sweepDue(c *app.Context) error {
	type file struct {
		*Record
		*docket
	}
	var due []file
	for number := range unsettled.All(c) {
		r := Get(c, number)
		if d := r.openDocket(c); d.Sweeps[0].Start <= c.Height {
			if due = append(due, file{&r, d}); !d.Sweeps[0].Begun {
				d.begin(c, &r)
			}
		} else if !dockets.Has(c, number) {
			d.save(c, &r)
		}
	}
	slices.SortStableFunc(due, func(a, b file) int { return cmp.Compare(a.Sweeps[0].Start, b.Sweeps[0].Start) })
	budget := HoldingsPerBlock
	for _, f := range due {
		if err := f.sweep(c, f.Record, &budget); err != nil {
			return err
		}
		f.docket.save(c, f.Record)
	}
	return nil
}

// collectDue is for versions 1 and 2 of the rules.
func collectDue(c *app.Context) error {
	var due []Record
	for number := range unsettled.All(c) {
		if r := Get(c, number); r.SlashHeight <= c.Height {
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

// HorizonLimit returns the lowest provider height that a penalty has yet to charge, which
// the horizon must not pass. With none, it is the largest height.
func HorizonLimit(s *app.View) uint64 {
	limit := uint64(math.MaxUint64)
	for number := range unsettled.All(s) {
		if d, found := dockets.Get(s, number); found {
			for _, sweep := range d.Sweeps {
				limit = min(limit, sweep.Lowest)
			}
		} else {
			limit = min(limit, Get(s, number).Collection.Height)
		}
		rest, _ := sequels.Get(s, number)
		limit = rest.Tab.Lowest(limit)
	}
	for _, from := range joining.All(s) {
		limit = min(limit, from)
	}
	// A query's proof from a node of 0.4.0 would not show that there are none.
	if s.Rules >= chain.GuardedRules {
		for _, a := range adjourned.All(s) {
			limit = min(limit, a.Proof.ProviderHeight)
		}
	}
	return limit
}

// BlocksToSettle estimates how long the unsettled penalties will take, if holdings are of the
// usual weight and each has one redelegation to follow.
func BlocksToSettle(s app.State) uint64 {
	var visits uint64
	waits := uint64(1)
	for number := range unsettled.All(s) {
		rest, _ := sequels.Get(s, number)
		d, _ := dockets.Get(s, number)
		sweeps := uint64(max(len(d.Sweeps), 1))
		visits += sweeps * (rest.Tab.Passes() + 1) * stake.Holders(s, validators.Get(s, Get(s, number).Validator).Number)
		waits = max(waits, sweeps)
	}
	return SlashDelay + waits + visits/HoldingsPerBlock
}

// CheckMayLeave refuses to move stake away from v where the rules freeze it during a slash.
func CheckMayLeave(c *app.Context, v *validators.Record) error {
	if c.Rules >= chain.FairRules {
		return nil
	}
	return checkNotCollecting(c, v)
}

// CheckMayJoin refuses new stake with v while a slash is part way through its holders, so that nobody
// can lengthen it by adding more. A banned validator takes none anyway, and that is the better reason.
func CheckMayJoin(c *app.Context, v *validators.Record) error {
	if c.Rules >= chain.FairRules && v.Banned {
		return nil
	}
	return checkNotCollecting(c, v)
}

func checkNotCollecting(c *app.Context, v *validators.Record) error {
	isCollecting := func(number uint64) bool {
		return number != 0 && unsettled.Has(c, number) && Get(c, number).SlashHeight < c.Height
	}
	if isCollecting(v.DoubleSignPenalty) || isCollecting(v.DowntimePenalty) || isSweepingPastOutage(&c.View, v) {
		return ErrUnsettled.Because("the stake of %s is frozen while its slash is collected; try again in a few blocks", v.Name)
	}
	return nil
}
