package stakemodel

import (
	"maps"

	"harbor/chain"
)

// A Position is one account's stake with one validator.
type Position struct {
	Holder    chain.Address
	Validator string
}

// A Place is where units of stake are: bonded if Left is 0, or unbonding since that block.
type Place struct {
	Position
	Left uint64
}

type move struct {
	from           Position
	to             string
	height, amount uint64
}

// An account is what is known of one holder.
type account struct {
	// losses[h] is what the slashes of block h burned.
	losses map[uint64]uint64
}

// A book says where every unit of stake is. Its maps hold no zeros.
type book struct {
	bonded    map[Position]uint64
	unbonding map[Place]uint64
	moves     []move
	accounts  map[chain.Address]*account
	burned    uint64
}

func newBook(bonded map[Position]uint64) book {
	b := book{bonded: map[Position]uint64{}, unbonding: map[Place]uint64{}, accounts: map[chain.Address]*account{}}
	for p, amount := range bonded {
		b.bond(p, amount)
	}
	return b
}

func (b *book) bond(p Position, amount uint64) {
	b.bonded[p] += amount
	b.accountOf(p.Holder)
}

func (b *book) accountOf(holder chain.Address) *account {
	if b.accounts[holder] == nil {
		b.accounts[holder] = &account{losses: map[uint64]uint64{}}
	}
	return b.accounts[holder]
}

// reduce takes an amount from a key, if it has that much.
func reduce[K comparable](amounts map[K]uint64, key K, amount uint64) bool {
	if amounts[key] < amount {
		return false
	}
	if amounts[key] -= amount; amounts[key] == 0 {
		delete(amounts, key)
	}
	return true
}

// minus stops at zero.
func minus(a, b uint64) uint64 { return a - min(a, b) }

func stakeOf(bonded map[Position]uint64, validator string) (stake uint64) {
	for p, amount := range bonded {
		if p.Validator == validator {
			stake += amount
		}
	}
	return stake
}

func (b *book) lostAfter(holder chain.Address, height uint64) (lost uint64) {
	for at, amount := range b.accounts[holder].losses {
		if at > height {
			lost += amount
		}
	}
	return lost
}

// Stake returns all that is bonded to a validator.
func (b *book) Stake(validator string) uint64 { return stakeOf(b.bonded, validator) }

// Bonded returns what is bonded in one position.
func (b *book) Bonded(p Position) uint64 { return b.bonded[p] }

// Places returns where all stake is.
func (b *book) Places() map[Place]uint64 {
	places := maps.Clone(b.unbonding)
	for p, amount := range b.bonded {
		places[Place{Position: p}] = amount
	}
	return places
}

// Held returns all that is bonded or unbonding.
func (b *book) Held() (held uint64) {
	for _, amount := range b.Places() {
		held += amount
	}
	return held
}

// Burned returns what all slashes have taken.
func (b *book) Burned() uint64 { return b.burned }
