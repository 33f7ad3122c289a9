// Package validators keeps the register of validators and chooses the set from it.
package validators

import (
	"iter"

	"harbor/app"
	"harbor/chain"
)

// The failures of a registration.
var (
	ErrNameTaken = app.NewFailure("name_taken")
	ErrKeyUsed   = app.NewFailure("key_already_used")
)

// A Number stands for a validator where its name would be stored a million times. The first is 1.
type Number uint32

// A Record is all that the provider knows of a validator now. It is never deleted.
type Record struct {
	Name     string
	Number   Number
	Operator chain.Address
	Key      chain.PublicKey
	// KeySince is the block that brought Key.
	KeySince     uint64
	Address, API string
	// Stake is the sum of all that is bonded to the validator.
	Stake                uint64
	Banned, Jailed, Left bool
	// Seated means that it is in the newest set. UnseatedAt is the last block that removed it.
	Seated     bool
	UnseatedAt uint64
	UnjailedAt uint64
	// DoubleSignPenalty and DowntimePenalty number the penalty that already answers that offence,
	// or are 0. An unjailing clears the second.
	DoubleSignPenalty, DowntimePenalty uint64
	// RankedStake is the stake that it has in the ranking, or 0 if it is not there. Changed means
	// that this block's election has to look at it.
	RankedStake uint64
	Changed     bool
}

var (
	records    = app.NewMap[string, Record]("v")
	names      = app.NewMap[Number, string]("validator-name")
	lastNumber = app.NewCell[Number]("validator-count")
	// usedKeys is kept for ever, so that a signature can belong to only one validator.
	usedKeys = app.NewMap[chain.PublicKey, struct{}]("used-key")
)

// Register adds a validator that has no stake yet, and gives it its number.
func Register(c *app.Context, r *Record) error {
	if records.Has(c, r.Name) {
		return ErrNameTaken.Because("there is or was a validator named %s; choose another name", r.Name)
	}
	if err := useKey(c, r.Key); err != nil {
		return err
	}
	r.Number, r.KeySince = lastNumber.Get(c)+1, c.Height
	lastNumber.Set(c, r.Number)
	names.Set(c, r.Number, r.Name)
	records.Set(c, r.Name, *r)
	return nil
}

// RotateKey gives the validator a signing key that nobody has used.
func (r *Record) RotateKey(c *app.Context, key chain.PublicKey) error {
	if err := useKey(c, key); err != nil {
		return err
	}
	r.Change(c, func() { r.Key, r.KeySince = key, c.Height })
	return nil
}

func useKey(c *app.Context, key chain.PublicKey) error {
	if usedKeys.Has(c, key) {
		return ErrKeyUsed.Because("signing key %v has served before; make a new one", key)
	}
	usedKeys.Set(c, key, struct{}{})
	return nil
}

// Named finds the validator that a user names.
func Named(s app.State, name string) (*Record, error) {
	r, found := records.Get(s, name)
	if !found {
		return nil, app.ErrNotFound.Because("there is no validator named %q", name)
	}
	return &r, nil
}

// Get returns a validator that the state itself names, and that therefore exists.
func Get(s app.State, name string) *Record {
	r, _ := records.Get(s, name)
	return &r
}

// Name returns the name of the validator with that number.
func (n Number) Name(s app.State) string {
	name, _ := names.Get(s, n)
	return name
}

// Last returns the number of the newest validator.
func Last(s app.State) Number { return lastNumber.Get(s) }

// From yields the validators in order of name, starting at first.
func From(s app.State, first string) iter.Seq2[string, Record] { return records.From(s, first) }

// Change stores the record after edit has changed it. The record must have been read since the last
// change of that validator.
func (r *Record) Change(c *app.Context, edit func()) {
	edit()
	// Who is in the ranking is always current, but the order can wait for the election. So a
	// thousand changes of one validator's stake move it once.
	if r.IsEligible() != (r.RankedStake > 0) {
		r.rerank(c)
	}
	if !r.Changed {
		r.Changed = true
		changed.Set(c, r.Name, struct{}{})
	}
	records.Set(c, r.Name, *r)
}
