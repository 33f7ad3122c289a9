// Package rewards shares out the fees in chain.FeePool among the stakers.
//
// Power is stake, so every unit that is bonded to a validator in the set earns the same before commission.
// One index for each asset counts what such a unit has earned so far, and a block only adds to that. All
// else is an offset plus a weight times an index:
//
//	what a unit with one validator has earned = seat's offset + (100% − commission) × the index
//	what a holder has earned with it          = holder's offset + its bonded stake × the line above
//	what its operator has earned besides      = power × commission × the index
//
// When a weight changes, its offset moves so that the sum does not. So nothing visits a holder but its own
// transactions and a slash. The only division is by the set's power, and its remainder is carried, so
// the pool always holds exactly what waits, what is carried and what has been earned.
package rewards

import (
	"slices"
	"strconv"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// Rules is the version of Harbor's rules that brought rewards.
const Rules = 2

// The kinds of event. The Subject of the first two is the asset's id.
const (
	// EventShared is the fees that a block shares out among the set that it elects.
	EventShared = "fees_shared"
	// EventClaim names the claimant in To. It follows the event that moves the funds.
	EventClaim = "claim"
	// EventCommission names a validator in its Subject, and has the rate that it set in millionths.
	EventCommission = "commission"
)

var indexCell = app.NewCell[vector]("fee-index")

// Share gives one block's part of the fees to the stake behind next, the set that the block has elected.
// Until the first fee it writes nothing, so a ledger that moves to these rules has nothing to convert.
func Share(c *app.Context, previous, next *chain.Set) {
	if c.Rules < Rules {
		return
	}
	before := potsCell.Get(c)
	all := slices.Clone(before)
	rest := all.takeRest(c)
	if len(all) == 0 {
		return
	}
	index := indexCell.Get(c)
	reseat(c, index, previous, next)
	if power := stakeBehind(c, next); power > 0 && all.share(c, rest, &index, power) {
		indexCell.Set(c, index)
	}
	if !slices.Equal(all, before) {
		potsCell.Set(c, all)
	}
}

// stakeBehind is the set's power, unless that is the token power of a last validator with no stake left.
func stakeBehind(s app.State, set *chain.Set) uint64 {
	if set.Len() == 1 {
		return validators.Get(s, set.Members()[0].Name).Stake
	}
	return set.Power()
}

func (all pots) share(c *app.Context, rest map[chain.Asset]uint64, index *vector, power uint64) (some bool) {
	index.extend(len(all))
	for i := range all {
		p := &all[i]
		p.Held += rest[p.Asset]
		if amount := p.release() + rest[p.Asset]; amount > 0 {
			var steps number
			steps, p.Carry = product(amount, stepsPerUnit).plus(number{low: p.Carry}).over(power)
			index.set(i, index.at(i).plus(steps))
			c.Emit(assetEvent(EventShared, chain.Address{}, p.Asset, amount))
			some = true
		}
	}
	return some
}

func assetEvent(kind string, to chain.Address, asset chain.Asset, amount uint64) chain.Event {
	return chain.Event{Kind: kind, To: to, Amount: amount, Subject: strconv.FormatUint(uint64(asset), 10)}
}
