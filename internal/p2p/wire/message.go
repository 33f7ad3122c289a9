// Package wire defines the messages between the nodes of one ledger.
//
// A link proves which validator is at its far end, and a message speaks for that validator alone.
// Only what must convince a third party, votes and certificates, carries signatures.
package wire

import (
	"errors"
	"reflect"

	"harbor/chain"
	"harbor/codec"
)

// MaxMessageBytes fits the largest block with its results.
const MaxMessageBytes = 24 << 20

// A Message is exactly one of these.
type Message struct {
	Status      *Status
	Proposal    *Proposal
	Parcel      *Parcel
	Shard       *Shard
	WantShards  *WantShards
	Vote        *Vote
	Certificate *chain.Certificate
	Forward     *Forward

	WantCandidate *WantCandidate
	Candidate     *chain.Block
	WantBlock     *WantBlock
	Block         *Block
	WantChunk     *WantChunk
	Chunk         *Chunk
}

// Status says where a node stands. It is the first message on a link, and since the link is newer
// than both processes it is a fresh answer in the sense of rules R1 and R2.
type Status struct {
	// Position is at or after any position at which the node has signed.
	Position chain.Position
	// Locked is one more than the round of the node's lock, or 0 if it has none.
	Locked uint32
	// The node serves the blocks from First to Final, and the state after each of Snapshots.
	First, Final uint64
	Snapshots    []uint64 `max:"2"`
	// Ask requests whatever the receiver has that the sender lacks.
	Ask bool
	// Rules is the newest version of Harbor's rules that the sender's program has.
	Rules uint32
}

// A Proposal offers a block, whose body follows in shards. It counts only from the round's leader.
type Proposal struct {
	Vote   chain.Vote
	Header chain.Header
	// Lock is the prepare certificate of a block that is proposed again.
	Lock   *chain.Certificate
	Layout Layout
	// Splice is nil if the shards make the whole body.
	Splice *Splice
}

// A Splice says how the round's parcel completes the body that a proposal's shards make: its
// transactions go first.
type Splice struct {
	// KeepsOpening means that the attendance and the deliveries are the parcel's too.
	KeepsOpening bool
	// Omitted lists, in order, the parcel's transactions that the block does not hold after all.
	Omitted []uint16 `max:"32768"`
}

// A Parcel announces the start of a block, which the round's leader spreads ahead of its proposal.
// Its shards make a body.
type Parcel struct {
	chain.Position
	// Time is what the leader means to stamp the block with.
	Time   chain.Time
	Layout Layout
}

// A Layout says how a body was cut, and proves each shard.
type Layout struct {
	Size   uint32
	Shards []chain.Hash `max:"256"`
}

// A Shard is one piece of the body proposed at a position.
type Shard struct {
	chain.Position
	// Ahead means that it is a piece of the parcel.
	Ahead bool
	Index uint8
	// PassOn, from the leader, asks the receiver to send the shard to all the others.
	PassOn bool
	Data   []byte
}

// WantShards asks for shards that did not come.
type WantShards struct {
	chain.Position
	Ahead   bool
	Indexes []uint8 `max:"256"`
}

// A Vote carries the sender's own vote.
type Vote struct {
	Vote chain.Vote
	// Subscribe asks a collector for the certificates of the vote's round.
	Subscribe bool
}

// Forward hands the leader of a position what it should put in its block. With the zero position,
// it asks a validator to take that over from a node outside the set.
type Forward struct {
	chain.Position
	Txs      [][]byte `max:"1024"`
	Delivery *chain.Delivery
}

// WantCandidate asks for a block that was proposed at a height, and may not be final yet.
type WantCandidate struct {
	Height uint64
	Hash   chain.Hash
}

// A Part is how much of a final block is wanted.
type Part uint8

// The parts. Each comes with the certified header.
const (
	// PartBody is enough to run the block.
	PartBody Part = iota
	// PartSigners is enough to judge the header.
	PartSigners
	// PartAll is enough to store the block without running it.
	PartAll
	// PartAncestors alone comes without it. Body holds a list of encoded headers from that height down.
	PartAncestors
)

// WantBlock asks for a final block.
type WantBlock struct {
	Height uint64
	Part   Part
}

// A Block answers WantBlock. Without a Header it says that the sender lacks the block.
type Block struct {
	WantBlock
	Header  *chain.CertifiedHeader
	Body    []byte
	Results [][]byte          `max:"32769"`
	Signers []chain.Validator `max:"256"`
}

// WantChunk asks for a piece of the snapshot at a height: 0 is its manifest, and n is chunk n−1.
type WantChunk struct {
	Height uint64
	Piece  uint32
}

// A Chunk answers WantChunk. Without Data it says that the sender lacks the snapshot.
type Chunk struct {
	WantChunk
	Data []byte
}

// Encode returns a message's bytes.
func Encode(m *Message) []byte { return codec.Encode(m) }

// Decode reads a message, which keeps raw.
func Decode(raw []byte) (*Message, error) {
	m := new(Message)
	if err := codec.DecodeInto(raw, m); err != nil {
		return nil, err
	}
	parts, fields := 0, reflect.ValueOf(m).Elem()
	for i := range fields.NumField() {
		if !fields.Field(i).IsNil() {
			parts++
		}
	}
	if parts != 1 {
		return nil, errors.New("a message has exactly one part")
	}
	return m, nil
}
