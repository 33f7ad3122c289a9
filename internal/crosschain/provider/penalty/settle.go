package penalty

import (
	"math"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// HoldingsPerBlock bounds the holdings that all slashes together charge in one block.
const HoldingsPerBlock = 4000

// unsettled holds the numbers of the penalties that are not yet wholly collected.
var unsettled = app.NewMap[uint64, struct{}]("unsettled")

// Settle fixes the slashes that fall due in this block, and collects some more of the oldest.
func Settle(c *app.Context) error {
	budget := HoldingsPerBlock
	for number := range unsettled.All(c) {
		r := get(c, number)
		if r.SlashHeight > c.Height {
			break
		}
		if r.SlashHeight == c.Height {
			c.Emit(chain.Event{Kind: EventSlash, Amount: r.Amount(), Subject: r.Validator})
		}
		if budget <= 0 {
			continue
		}
		var err error
		if r.Settled, err = r.Collection.Collect(c, validators.Get(c, r.Validator), &budget); err != nil {
			return err
		}
		if r.Settled {
			unsettled.Delete(c, number)
		}
		r.save(c)
	}
	return nil
}

// HorizonLimit returns the lowest provider height that an unsettled penalty is charged on, which
// the horizon must not pass. With none, it is the largest height.
func HorizonLimit(s app.State) uint64 {
	limit := uint64(math.MaxUint64)
	for number := range unsettled.All(s) {
		limit = min(limit, get(s, number).ProviderHeight)
	}
	return limit
}

// BlocksToSettle estimates how long the unsettled penalties will take, if holdings are of the
// usual weight and each has one redelegation to follow.
func BlocksToSettle(s app.State) uint64 {
	var holdings uint64
	for number := range unsettled.All(s) {
		holdings += stake.Holders(s, validators.Get(s, get(s, number).Validator).Number)
	}
	return SlashDelay + 1 + 2*holdings/HoldingsPerBlock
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
