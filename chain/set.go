package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor/codec"
)

// MaxValidators bounds a validator set, whatever the max_validators setting says.
const MaxValidators = 256

// A Validator is one member of a set.
type Validator struct {
	// Name is the validator's id. It outlives its keys and is never reused.
	Name  string    `json:"name" max:"32"`
	Power uint64    `json:"power"`
	Key   PublicKey `json:"key"`
	// Operator is the account that controls the validator and receives its fees.
	Operator Address `json:"operator"`
	// Address is a host and base port. Each ledger listens for peers on that port plus its slot.
	Address string `json:"address" max:"128"`
}

// A Set is the validators of some height, in order of name. It never changes once made.
type Set struct {
	members []Validator
	power   uint64
	hash    Hash
	byKey   map[PublicKey]int
}

// NewSet makes a set from members in any order.
func NewSet(members []Validator) (*Set, error) {
	if len(members) == 0 || len(members) > MaxValidators {
		return nil, fmt.Errorf("a validator set has 1 to %d members, not %d", MaxValidators, len(members))
	}
	s := &Set{members: slices.Clone(members), byKey: make(map[PublicKey]int, len(members))}
	slices.SortFunc(s.members, func(a, b Validator) int { return strings.Compare(a.Name, b.Name) })
	for i, member := range s.members {
		if _, taken := s.byKey[member.Key]; taken || i > 0 && member.Name == s.members[i-1].Name {
			return nil, fmt.Errorf("validator %q repeats the name or key of another", member.Name)
		}
		if member.Power == 0 || member.Power > MaxAmount-s.power {
			return nil, fmt.Errorf("validator %q has no power, or takes the total past %d", member.Name, MaxAmount)
		}
		s.byKey[member.Key] = i
		s.power += member.Power
	}
	s.hash = hashOf("set", &s.members)
	return s, nil
}

// DecodeSet reads what Encode wrote.
func DecodeSet(data []byte) (*Set, error) {
	members, err := codec.Decode[[]Validator](data)
	if err != nil {
		return nil, err
	}
	return NewSet(members)
}

// Encode returns the set's bytes.
func (s *Set) Encode() []byte { return codec.Encode(&s.members) }

// Members returns the validators in order. The caller must not change them.
func (s *Set) Members() []Validator { return s.members }

// Len returns the number of validators.
func (s *Set) Len() int { return len(s.members) }

// Power returns the total power.
func (s *Set) Power() uint64 { return s.power }

// Hash returns what headers call the set.
func (s *Set) Hash() Hash { return s.hash }

// IsQuorum reports whether power is more than two thirds of the total.
func (s *Set) IsQuorum(power uint64) bool { return 3*power > 2*s.power }

// IsOverThird reports whether power is more than a third of the total, and so not all faulty.
func (s *Set) IsOverThird(power uint64) bool { return 3*power > s.power }

// ByKey finds the member with a signing key.
func (s *Set) ByKey(key PublicKey) (index int, ok bool) {
	index, ok = s.byKey[key]
	return index, ok
}

// ByName finds the member with a name.
func (s *Set) ByName(name string) (index int, ok bool) {
	return slices.BinarySearchFunc(s.members, name, func(v Validator, name string) int {
		return strings.Compare(v.Name, name)
	})
}

// MarshalJSON writes the set as the list of its members.
func (s *Set) MarshalJSON() ([]byte, error) { return json.Marshal(s.members) }

// UnmarshalJSON reads a list of members.
func (s *Set) UnmarshalJSON(data []byte) error {
	if s.members != nil {
		return errors.New("a validator set cannot be overwritten")
	}
	var members []Validator
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	set, err := NewSet(members)
	if err == nil {
		*s = *set
	}
	return err
}
