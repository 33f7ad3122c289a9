package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A Room is how large a ledger's state is and may become, in bytes as app.EntrySize counts them. Under
// the first rules it has only a Size.
//
// The ledger's own records are not counted. They are a head and the ids of two minutes. Nor is what app.CountedSize leaves out.
type Room struct {
	Size  uint64
	Terms chain.StateTerms
	// DefaultLimit is the Limit while the terms set none.
	DefaultLimit uint64
}

// Limit returns the size past which the state takes no new entry, or 0 if there is none.
func (r Room) Limit() uint64 { return cmp.Or(uint64(r.Terms.LimitMiB)<<20, r.DefaultLimit) }

var roomCell = app.NewCell[Room]("room")

// providerLimitMiB is the provider's default. Its own history of an unbonding period shares the room.
const providerLimitMiB = 8 * chain.DefaultStateLimitMiB

// measure sizes a whole state. The first rules store no size, so a node measures it as it starts and
// then keeps count. The block that moves needs no scan.
func measure(at app.Moment, entries iter.Seq2[[]byte, []byte]) Room {
	var size int64
	for key, value := range entries {
		if !bytes.HasPrefix(key, []byte(namespace)) {
			size += app.CountedSize(at, key, value)
		}
	}
	return Room{Size: uint64(max(size, 0))}
}

// setDefaultLimit is for a ledger's start, or for when it leaves the first rules.
func (r *Room) setDefaultLimit(id chain.LedgerID) {
	least := uint64(chain.DefaultStateLimitMiB)
	if id == chain.ProviderID {
		least = providerLimitMiB
	}
	r.DefaultLimit = max(least<<20, 2*r.Size)
}

// after returns the room once a block has changed the size and left some terms in force.
func (r Room) after(growth int64, terms chain.StateTerms) Room {
	r.Size, r.Terms = uint64(int64(r.Size)+growth), terms
	return r
}

// within holds a limit from before StrictRules, or one that is twice a large first state, to what the rules allow.
func (r Room) within(rules uint32) Room {
	if rules >= chain.StrictRules {
		highest := chain.HighestStateLimitMiB(rules)
		r.Terms.LimitMiB, r.DefaultLimit = min(r.Terms.LimitMiB, highest), min(r.DefaultLimit, uint64(highest)<<20)
	}
	return r
}

// fit returns app.ErrStateFull if the newest growth has left no room.
//
// A sixteenth beyond the limit is kept for what lets a full ledger run on: changes that add less than
// an entry, such as a price put on an item, and the application's EveryBlock.
func (x *execution) fit(growth int64, useReserve bool) error {
	if growth <= 0 || x.overLimit() == 0 || useReserve && x.isOverByAtMost(x.room.reserve()) {
		return nil
	}
	return app.ErrStateFull
}

func (r Room) reserve() uint64 { return r.Limit() / 16 }

// overLimit returns by how much the state is larger than its limit, if it has one.
func (x *execution) overLimit() uint64 {
	if x.room.Limit() == 0 {
		return 0
	}
	return uint64(max(0, int64(x.room.Size)+x.run.Growth()-int64(x.room.Limit())))
}

// isGuard does not go by the name alone, which an application may have taken for an operation of its own.
func (x *execution) isGuard(kind string) bool {
	if kind != app.Freeze.Kind() && kind != app.SetKeys.Kind() {
		return false
	}
	operation := x.rules.Application.Operation(kind)
	return operation == app.Freeze || operation == app.SetKeys
}

// countGuards takes what those operations have added in a transaction that has succeeded.
func (x *execution) countGuards(growth int64) {
	if growth <= 0 || x.role.Rules < chain.GuardedRules || x.app.HasWaivedVital() {
		return
	}
	if beyond := min(uint64(growth), x.overLimit()); beyond > 0 {
		app.AddGuardBytes(x.role.Context, beyond)
	}
}

// isOverByAtMost reports whether the state, less the guards' bytes, is within so much of its limit.
func (x *execution) isOverByAtMost(allowance uint64) bool {
	over := x.overLimit()
	return over <= allowance || x.role.Rules >= chain.GuardedRules && over <= allowance+app.GuardBytes(&x.role.View)
}

// chargeGrowth holds what a transaction has added to the limit and the price.
func (x *execution) chargeGrowth(tx decodedTx, growth int64) error {
	if growth <= 0 {
		return nil
	}
	// A freeze is vital only from version 6 of the rules.
	hasOrdinaryFreeze := x.role.Rules < chain.GuardedRules && slices.ContainsFunc(tx.Operations, func(o chain.Operation) bool { return o.Kind == app.Freeze.Kind() })
	if !hasOrdinaryFreeze && !x.app.HasWaivedVital() && !slices.ContainsFunc(tx.steps, func(step app.Step) bool { return !step.IsVital() }) {
		return x.fitVital(tx.Tx)
	}
	if err := x.fit(growth, growth < app.EntryOverhead); err != nil {
		return err
	}
	cost, paid := x.room.priceOf(int(growth)), x.room.priceOf(len(tx.Raw))
	if cost > tx.MaxFee-x.head.Terms.Fee {
		return app.ErrStateCost
	}
	err := x.run.PayPrice(x.role.Context, tx.FeePayer(), cost-min(cost, paid))
	if err == nil {
		x.charged += cost - min(cost, paid)
	}
	return err
}

// priceOf returns what so many bytes cost beside the fee. A transaction pays for its own, which every
// node keeps even if it fails, or for those that it adds to the state if they are more.
func (r Room) priceOf(bytes int) uint64 { return uint64(bytes) / chain.PricedBytes * r.Terms.Price }

// everyBlockWithinRoom runs the application's EveryBlock, which nobody pays for.
func (x *execution) everyBlockWithinRoom(c *app.Context) error {
	before := x.run.Growth()
	if err := x.rules.Application.EveryBlock(c); err != nil {
		return err
	}
	return x.fit(x.run.Growth()-before, true)
}
