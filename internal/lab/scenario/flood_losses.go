package scenario

import (
	"bytes"
	"maps"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// wealth returns all that each holder and the newcomer own, and under the zero address the supply.
func (c *crime) wealth() (map[chain.Address]uint64, error) {
	supply, err := ask(c.stage, app.Supply, struct{}{})
	if err != nil {
		return nil, err
	}
	all := map[chain.Address]uint64{{}: supply}
	for _, holder := range append(slices.Collect(maps.Keys(c.peaks)), c.newcomer.Address()) {
		total, err := ask(c.stage, app.Balance, app.BalanceRequest{Account: holder})
		if err != nil {
			return nil, err
		}
		stake, err := ask(c.stage, provider.StakeQuery, provider.StakeRequest{Account: holder})
		if err != nil {
			return nil, err
		}
		for _, delegation := range stake.Delegations {
			total += delegation.Amount
		}
		for _, withdrawal := range stake.Withdrawals {
			total += withdrawal.Amount
		}
		all[holder] = total
	}
	return all, nil
}

// expectExactLosses works out each loss from who backed what, so it is the same whatever
// order the seed gave the copies.
func (c *crime) expectExactLosses(before map[chain.Address]uint64) error {
	v, err := c.awaitPenalty(c.offender, true, recoverWithin)
	if err != nil {
		return err
	}
	after, err := c.wealth()
	if err != nil {
		return err
	}
	const percent = 5
	var liable uint64
	for _, peak := range c.peaks {
		liable += peak
	}
	penalty, slash := v.Penalties[0], liable*percent/100
	c.expect(len(v.Penalties) == 1 && v.Status == provider.StatusBanned && penalty.Amount == slash && penalty.Stake == liable && len(penalty.RaisedFrom) == 0,
		"%s is %s with %d penalty: %d on a stake of %d (due: %d on %d)", c.offender, v.Status, len(v.Penalties), penalty.Amount, penalty.Stake, slash, liable)
	slashed, err := c.firstBlock("the slash is in a block", c.provider, client.BlockRange{From: penalty.BanHeight, Results: true}, recoverWithin,
		func(b *client.Block) (bool, error) {
			events, err := ownEvents(b)
			return slices.ContainsFunc(events, func(e chain.Event) bool { return e.Kind == provider.EventSlash }), err
		})
	if err != nil {
		return err
	}
	c.expect(slashed.Header.Height == penalty.BanHeight+5, "the slash came %d blocks after the ban (due: 5)", slashed.Header.Height-penalty.BanHeight)

	var running uint64
	exact := 0
	for _, holder := range slices.SortedFunc(maps.Keys(c.peaks), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }) {
		share := (running+c.peaks[holder])*percent/100 - running*percent/100
		if running += c.peaks[holder]; before[holder]-after[holder] == share {
			exact++
		}
	}
	newcomer, supply := c.newcomer.Address(), chain.Address{}
	c.expect(exact == len(c.peaks) && before[newcomer] == after[newcomer],
		"%d of %d holders lost exactly their share, and one who came later lost %d", exact, len(c.peaks), before[newcomer]-after[newcomer])
	c.expect(before[supply]-after[supply] == slash, "the supply fell by %d", before[supply]-after[supply])
	return nil
}
