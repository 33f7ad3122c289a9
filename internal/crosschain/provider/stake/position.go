package stake

import (
	"iter"
	"maps"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// A Position is a holding as its owner sees it.
type Position struct {
	Bonded uint64
	// Moving is the part of Bonded that was redelegated here and cannot be redelegated again yet.
	Moving uint64
	// Exits are the withdrawals that wait, oldest first.
	Exits []Exit
	// Weight is at least the work that reading the holding took.
	Weight int
}

// An Exit is all that a holder undelegated from one validator in one block, less any slash.
type Exit struct{ Height, Amount uint64 }

func (h *holding) position(horizon uint64) Position {
	p := Position{Bonded: h.bonded(), Weight: h.weight()}
	left := make(map[uint64]uint64)
	for _, l := range h.Lots {
		if l.Left > 0 {
			left[l.Left] += l.Amount
		} else if l.Origin != 0 && l.Since > horizon {
			p.Moving += l.Amount
		}
	}
	for _, height := range slices.Sorted(maps.Keys(left)) {
		p.Exits = append(p.Exits, Exit{height, left[height]})
	}
	return p
}

// PositionOf returns what an account has with a validator, which may be nothing.
func PositionOf(s app.State, validator validators.Number, holder chain.Address, horizon uint64) Position {
	h, _ := holdings.Get(s, holdingKey{validator, holder})
	return h.position(horizon)
}

// Positions yields a validator's holders in order of address, from first on.
func Positions(s app.State, validator validators.Number, first chain.Address, horizon uint64) iter.Seq2[chain.Address, Position] {
	return func(yield func(chain.Address, Position) bool) {
		for key, h := range holdings.Within(s, holdingKey{validator, first}, 1) {
			if !yield(key.Holder, h.position(horizon)) {
				return
			}
		}
	}
}

// An index by account would slow every new delegation, so listing an account's stake tries each of
// the earlyValidators. Anyone can register more, so holdings with those are indexed in late.
const earlyValidators = 1024

type lateKey struct {
	Holder    chain.Address
	Validator validators.Number
}

var late = app.NewMap[lateKey, struct{}]("late")

// Candidates yields, in order and from first on, each validator that an account may have a position with.
func Candidates(s app.State, holder chain.Address, first validators.Number) iter.Seq[validators.Number] {
	return func(yield func(validators.Number) bool) {
		for number, last := max(first, 1), min(validators.Last(s), earlyValidators); number <= last; number++ {
			if !yield(number) {
				return
			}
		}
		for key := range late.Within(s, lateKey{holder, first}, 1) {
			if !yield(key.Validator) {
				return
			}
		}
	}
}
