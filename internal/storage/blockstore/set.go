package blockstore

import (
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// Stake may move in every block, and a whole set is as large as an idle block. So a set that differs
// from an earlier one of its file in power alone is stored as that difference.

// A setChange is what a packed set has in place of its members.
type setChange struct {
	// Marker is 0, with which no list of members starts.
	Marker uint8
	// Base is the part of a set that is stored whole, so that no read follows a chain.
	Base extent
	// Powers has each member's power XOR the base's, which is small when little has moved.
	Powers []uint64 `max:"256"`
}

// A baseSet is a set that is stored whole. The zero value is none.
type baseSet struct {
	at      extent
	members []chain.Validator
}

// fits reports whether a set differs from the base in power alone.
func (base baseSet) fits(set *chain.Set) bool {
	return slices.EqualFunc(set.Members(), base.members, func(a, b chain.Validator) bool { a.Power = b.Power; return a == b })
}

func (b *batch) addSet(set *chain.Set, base baseSet) frame {
	if !base.fits(set) {
		return b.add(kindSet, func(out []byte) []byte { return append(out, set.Encode()...) })
	}
	change := setChange{Base: base.at}
	for i, member := range set.Members() {
		change.Powers = append(change.Powers, member.Power^base.members[i].Power)
	}
	return b.add(kindSet, func(out []byte) []byte { return codec.Append(out, &change) })
}

// readBase returns the whole set that a frame holds or refers to, and any change to its powers.
func readBase(file io.ReaderAt, f frame) (_ baseSet, powers []uint64, _ error) {
	change := setChange{Base: f.part(0)}
	part, err := readPart(file, nil, change.Base)
	if err == nil && isPacked(part) {
		if change, err = codec.DecodeShared[setChange](part); err != nil {
			return baseSet{}, nil, errDamaged
		}
		part, err = readPart(file, nil, change.Base)
	}
	if err != nil {
		return baseSet{}, nil, err
	}
	members, err := codec.DecodeShared[[]chain.Validator](part)
	if err != nil || len(change.Powers) > len(members) {
		return baseSet{}, nil, errDamaged
	}
	return baseSet{change.Base, members}, change.Powers, nil
}

func readSet(file io.ReaderAt, f frame) (*chain.Set, error) {
	base, powers, err := readBase(file, f)
	if err != nil {
		return nil, err
	}
	for i, power := range powers {
		base.members[i].Power ^= power
	}
	set, err := chain.NewSet(base.members)
	if err != nil {
		return nil, errDamaged
	}
	return set, nil
}
