package wire

import (
	"crypto/sha256"

	"harbor/chain"
	"harbor/codec"
)

// Seek says that a round's leader has not been heard, and asks for a Brought from whoever has heard it.
type Seek struct {
	chain.Position
	// Proposal means that only the proposal will do.
	Proposal bool
}

// Brought is one of these, as its sender had it from the leader's own link.
type Brought struct {
	Part     *BlockPart
	Proposal *Proposal
}

// Ride asks a validator to pass on what the sender does not hear for itself. Each round renews it.
type Ride struct {
	chain.Position
	// Hears has a bit for each seat whose link to the sender is known to work.
	Hears []byte `max:"32"`
	Ends  bool
}

// Sealed returns the bytes that a proposal's Seal is for: all that its vote does not cover.
func (p *Proposal) Sealed() []byte {
	rest := *p
	rest.Vote, rest.Seal = chain.Vote{Statement: p.Vote.Statement}, chain.Signature{}
	return sealed('p', codec.Encode(&rest))
}

// Sealed returns the bytes that a vote's Seal is for.
func (v *Vote) Sealed() []byte {
	return sealed('w', codec.Encode(&Vote{Vote: v.Vote, Window: v.Window}))
}

// A seal is signed as the word on a part is. It is shorter than any such word, so neither passes for the other.
func sealed(kind byte, content []byte) []byte {
	hash := sha256.Sum256(content)
	return append([]byte{kind}, hash[:]...)
}
