// Package stake records whose stake is where, and where it was at each height since the horizon.
//
// All that one account has with one validator is one holding, and one entry of the state. A
// holding's lots say where the funds are now, and its past says how much was bonded when. A slash
// reads the past to learn each holder's share, and the lots to find the very funds that were bonded
// then. Nothing is shared between holders, so no amount is ever rounded but the share itself.
package stake

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/crosschain/provider/validators"
)

// Pool holds every unit that is bonded or unbonding.
var Pool = chain.StakePool

// MaxEntries caps the lots of a holding, and likewise the blocks since the horizon in which it
// changed. All that an account does with a validator in one block counts once or twice. So that a
// holder can always leave, its withdrawals have as many again.
const MaxEntries = 512

type holdingKey struct {
	Validator validators.Number
	Holder    chain.Address
}

type holding struct {
	// Lots are in order of Since.
	Lots []lot
	// Past has one change for each block in which the bonded sum changed, in order.
	Past []change
	// Moves name the validators that stake was redelegated to, where a slash must follow it.
	Moves []move
}

// A lot is funds that have been through the same things.
type lot struct {
	Amount uint64
	// Since is the block that bonded the lot to this validator, and Left the one that undelegated
	// it, or 0. It was part of the stake after the blocks from Since up to but not including Left.
	Since, Left uint64
	// Origin is the validator that the lot was redelegated from in block Since, or 0. It had been
	// bonded there since OriginSince.
	Origin      validators.Number
	OriginSince uint64
}

type change struct{ Height, Before uint64 }

type move struct {
	To     validators.Number
	Latest uint64
}

var (
	// holdings are in order of validator, as a slash needs them.
	holdings = app.NewMap[holdingKey, holding]("h")
	holders  = app.NewMap[validators.Number, uint64]("n")
)

// Holders counts the accounts that have stake with a validator, or had since the horizon.
func Holders(s app.State, validator validators.Number) uint64 {
	count, _ := holders.Get(s, validator)
	return count
}

// HintHolding names the sender's holding with a validator.
func HintHolding(h *app.Hints, validator string) {
	number := validators.Get(h, validator).Number
	holdings.Hint(h, holdingKey{number, h.Sender})
	rewards.HintRestake(h, number)
}

func (h *holding) bonded() (sum uint64) {
	for _, l := range h.Lots {
		if l.Left == 0 {
			sum += l.Amount
		}
	}
	return sum
}

func (h *holding) bondedAfter(height uint64) uint64 {
	for _, c := range h.Past {
		if c.Height > height {
			return c.Before
		}
	}
	return h.bonded()
}

// weight measures the work of reading or writing the holding. A plain delegation weighs 1.
func (h *holding) weight() int { return 1 + (len(h.Lots)+len(h.Past)+len(h.Moves))/8 }

// forget drops the distinctions that no evidence can ask about any more. That happens when a
// holding is next used, so the horizon's advance itself costs nothing.
func (h *holding) forget(horizon uint64) {
	for i := range h.Lots {
		l := &h.Lots[i]
		if l.Since <= horizon {
			*l = lot{Amount: l.Amount, Left: l.Left}
		} else if l.OriginSince <= horizon {
			l.OriginSince = 0
		}
	}
	h.Past = slices.DeleteFunc(h.Past, func(c change) bool { return c.Height <= horizon })
	h.Moves = slices.DeleteFunc(h.Moves, func(m move) bool { return m.Latest <= horizon })
}

// An edit is a holding that is being changed.
type edit struct {
	holding
	key          holdingKey
	existed      bool
	bondedBefore uint64
	// undated keeps the change out of Past.
	undated bool
}

// open is small enough to be inlined, which keeps most edits on the stack.
func open(c *app.Context, key holdingKey, horizon uint64) *edit {
	e := &edit{key: key}
	e.load(c, horizon)
	return e
}

func (e *edit) load(c *app.Context, horizon uint64) {
	e.holding, e.existed = holdings.Get(c, e.key)
	e.begin(horizon)
}

func editOf(key holdingKey, stored holding, horizon uint64) *edit {
	e := &edit{holding: stored, key: key, existed: true}
	e.begin(horizon)
	return e
}

func (e *edit) begin(horizon uint64) {
	e.forget(horizon)
	e.bondedBefore = e.bonded()
}

func (e *edit) save(c *app.Context) {
	e.Lots = merged(e.Lots)
	if bonded := e.bonded(); bonded != e.bondedBefore {
		rewards.Restake(c, e.key.Validator, e.key.Holder, e.bondedBefore, bonded)
		// The founding has no past: no evidence can be about a time before it.
		if last := len(e.Past) - 1; c.Height > 0 && !e.undated && (last < 0 || e.Past[last].Height < c.Height) {
			e.Past = append(e.Past, change{c.Height, e.bondedBefore})
		}
		if bonded == 0 {
			// Its owner may never use the holding again, so the queue must clear it away.
			enqueue(c, e.key)
		}
	}
	if len(e.Lots)+len(e.Past)+len(e.Moves) > 0 {
		holdings.Set(c, e.key, e.holding)
		if !e.existed {
			holders.Set(c, e.key.Validator, Holders(c, e.key.Validator)+1)
			if e.key.Validator > earlyValidators {
				late.Set(c, lateKey{e.key.Holder, e.key.Validator}, struct{}{})
			}
		}
	} else if e.existed {
		holdings.Delete(c, e.key)
		holders.Set(c, e.key.Validator, Holders(c, e.key.Validator)-1)
		if e.key.Validator > earlyValidators {
			late.Delete(c, lateKey{e.key.Holder, e.key.Validator})
		}
	}
}

// merged puts lots in order, joins those that differ only in amount, and drops the empty ones.
func merged(lots []lot) []lot {
	slices.SortFunc(lots, compareLots)
	kept := lots[:0]
	for _, l := range lots {
		if last := len(kept) - 1; last >= 0 && compareLots(kept[last], l) == 0 {
			kept[last].Amount += l.Amount
		} else if l.Amount > 0 {
			kept = append(kept, l)
		}
	}
	return kept
}

func compareLots(a, b lot) int {
	return slices.Compare(
		[]uint64{a.Since, a.Left, uint64(a.Origin), a.OriginSince},
		[]uint64{b.Since, b.Left, uint64(b.Origin), b.OriginSince})
}
