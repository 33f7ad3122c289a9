package chain

import (
	"cmp"
	"fmt"
	"slices"
)

// A Kind is one of the four things that a validator signs.
type Kind uint8

// The kinds of vote. Two different votes of one kind, height and round are an offence, except
// for skips, which name no block.
const (
	KindProposal Kind = iota + 1
	KindPrepare
	KindCommit
	KindSkip
)

var kindNames = []string{"", "proposal", "prepare", "commit", "skip"}

// IsValid reports whether k is one of the four kinds.
func (k Kind) IsValid() bool { return k >= KindProposal && k <= KindSkip }

func (k Kind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

// MarshalText writes the kind's name.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a kind's name.
func (k *Kind) UnmarshalText(text []byte) error {
	index := slices.Index(kindNames, string(text))
	if index < 1 {
		return fmt.Errorf("%.40q is not a kind of vote", text)
	}
	*k = Kind(index)
	return nil
}

// A Position is a height and a round. Heights start at 1 and rounds at 0.
type Position struct {
	Height uint64 `json:"height"`
	Round  uint32 `json:"round"`
}

// Compare orders positions by height and then by round.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round))
}

// Before reports whether p comes before other.
func (p Position) Before(other Position) bool { return p.Compare(other) < 0 }

// A Statement is what a vote says.
type Statement struct {
	Kind Kind `json:"kind"`
	Position
	// Block is the hash of a header, or zero in a skip.
	Block Hash `json:"block"`
}

// Digest returns what a validator signs to make the statement on one ledger.
func (s Statement) Digest(domain Domain) Hash {
	return hashOf("vote", &struct {
		Domain    Domain
		Statement Statement
	}{domain, s})
}

// A Vote is one validator's signed statement.
type Vote struct {
	Statement
	// Signer is an index into the set of the statement's height.
	Signer    uint16    `json:"signer"`
	Signature Signature `json:"signature"`
}

// SignVote signs a statement as the member at index signer.
func SignVote(domain Domain, key PrivateKey, signer int, statement Statement) Vote {
	return Vote{Statement: statement, Signer: uint16(signer), Signature: key.Sign(statement.Digest(domain))}
}

// Verify checks that a member of set signed the vote.
func (v *Vote) Verify(domain Domain, set *Set) error {
	if int(v.Signer) >= set.Len() {
		return fmt.Errorf("the vote names validator %d of a set of %d", v.Signer, set.Len())
	}
	if !set.members[v.Signer].Key.Verify(v.Digest(domain), v.Signature) {
		return fmt.Errorf("the %v vote of %s has a bad signature", v.Kind, set.members[v.Signer].Name)
	}
	return nil
}

// ConflictsWith reports whether the two votes, if genuine, prove a double-sign.
func (v *Vote) ConflictsWith(other *Vote) bool {
	return v.Signer == other.Signer && v.Kind == other.Kind && v.Kind.IsValid() && v.Kind != KindSkip &&
		v.Position == other.Position && v.Block != other.Block
}

// PartDigest returns what a leader signs to vouch for a part of its block. That is no vote, and no evidence.
func PartDigest(domain Domain, word []byte) Hash {
	return hashOf("part", &struct {
		Domain Domain
		Word   []byte
	}{domain, word})
}

// LockDigest is what a validator signs to say that it has reached a position, with no lock there from round locked or later.
func LockDigest(domain Domain, position Position, locked uint32) Hash {
	return hashOf("lock", &struct {
		Domain   Domain
		Position Position
		Locked   uint32
	}{domain, position, locked})
}

// PositionDigest is what a validator signs to tell the process that drew a nonce how far it has got.
func PositionDigest(domain Domain, nonce Hash, position Position, lostData bool) Hash {
	return hashOf("position", &struct {
		Domain   Domain
		Nonce    Hash
		Position Position
		LostData bool
	}{domain, nonce, position, lostData})
}
