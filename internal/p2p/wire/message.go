// Package wire defines the messages between the nodes of one ledger.
//
// A link proves which validator is at its far end, and a message speaks for that validator alone.
// Only what must convince a third party carries signatures, and only that may go through a carrier.
package wire

import (
	"errors"
	"reflect"

	"harbor/chain"
	"harbor/codec"
)

// MaxMessageBytes fits the largest block with its results.
const MaxMessageBytes = chain.MaxBodyBytes + chain.MaxResultsBytes + 1<<20

// A Message is exactly one of these.
type Message struct {
	Status      *Status
	Proposal    *Proposal
	Part        *BlockPart
	Shard       *Shard
	WantShards  *WantShards
	Vote        *Vote
	Certificate *chain.Certificate
	Forward     *Forward

	WantCandidate *WantCandidate
	Candidate     *Candidate
	WantBlock     *WantBlock
	Block         *Block
	WantChunk     *WantChunk
	Chunk         *Chunk

	Window *Window

	Seek    *Seek
	Brought *Brought
	Ride    *Ride

	Echo   *Echo   `codec:"added"`
	Call   *Call   `codec:"added"`
	Answer *Answer `codec:"added"`
	Late   *Late   `codec:"added"`
	Lost   *Lost   `codec:"added"`
	Idle   *Idle   `codec:"added"`
	Spare  *Spare  `codec:"added"`

	Nonce           *Nonce           `codec:"added"`
	WantWhereabouts *WantWhereabouts `codec:"added"`
	Whereabouts     *Whereabouts     `codec:"added"`
	WantStanding    *WantStanding    `codec:"added"`
	Standing        *Standing        `codec:"added"`

	Lock   *Lock   `codec:"added"`
	Demand *Credit `codec:"added"`
	Credit *Credit `codec:"added"`
	Probe  *Probe  `codec:"added"`

	// Skips has the form of a certificate, but holds skips of only over a third of the power.
	Skips *chain.Certificate `codec:"added"`

	EarlyVote *EarlyVote `codec:"added"`
}

// An EarlyVote is a prepare that counts only if Parent becomes final.
type EarlyVote struct {
	Vote      chain.Vote
	Parent    chain.Hash
	Subscribe bool
}

// Spare asks for no parts of new blocks for two seconds. The sender is so far behind that it fetches those blocks.
type Spare struct{}

// Idle says that the sender's ledger is halted or retired, and that it has no lock, and has signed
// nothing in its round. It follows a reply to a peer that may be under rule R4, and is an answer in the sense of rule R7.
// To a peer without a seat it says only that the sender has no lock.
type Idle struct {
	Position chain.Position
	// Lost is what a Lost says before a Status.
	Lost bool
}

// Lost comes just before each Status that does not ask, while the sender is under rule R4. Its height then
// says nothing of how far the ledger has come.
type Lost struct{}

// Late asks the coming leaders to wait for the sender's commit, since it follows the ledger and yet blocks leave it out.
type Late struct{}

// A Call asks the receiver for an Answer or, if it names validators, to get theirs.
type Call struct {
	// Nonce was drawn by the first asker at its start.
	Nonce  chain.Hash
	Onward []chain.PublicKey `max:"16"`
}

// An Answer is a Status's Position, signed with a Call's nonce so that it is fresh whoever brings it.
type Answer struct {
	Nonce    chain.Hash
	Position chain.Position
	// Lost is what a Lost says before a Status.
	Lost      bool
	Key       chain.PublicKey
	Signature chain.Signature
}

// A Lock is a Status's Position and Locked, signed so that a carrier can bring them to a validator under rule R8.
// It follows an Answer, unless the sender is in round 0 or under R4.
type Lock struct {
	// Nonce only names the Call. The rest stays true, and so need not be fresh.
	Nonce     chain.Hash
	Position  chain.Position
	Locked    uint32
	Key       chain.PublicKey
	Signature chain.Signature
}

// An Echo asks a peer to send its Number back. What came before that on the link may have waited for any time.
type Echo struct {
	Number uint32
	// Height is 0 in the question. In the answer it is the height that the sender is at.
	Height uint64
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
	// Current means that the node believes that it has caught up.
	Current bool
	// Rules is the newest version of Harbor's rules that the sender's program has.
	Rules uint32
}

// A Proposal ends the round's stream of parts with the header that they lead to. It comes from the
// round's leader, or in a Brought.
type Proposal struct {
	Vote   chain.Vote
	Header chain.Header
	// Lock is the prepare certificate of a block that is proposed again, which has no parts.
	Lock  *chain.Certificate
	Parts uint8
	// Collectors are the seats that get the round's votes, besides the leader.
	Collectors []uint8 `max:"8"`
	// Spare is the bytes of room for which the leader had no transactions.
	Spare uint32
	// Seal is the leader's signature of all that, which lets a carrier bring it.
	Seal chain.Signature
}

// A BlockPart is the leader's word on one part of its block, whose bytes are Contents. It holds them
// whole, or the hash of each of their shards, or nothing but the news that the leader is alive.
type BlockPart struct {
	chain.Position
	Number uint8
	// IsAhead means that a ledger without quick blocks has yet to decide the parent. Such a part cannot hold the opening.
	IsAhead bool
	Whole   []byte
	// Any Needed of the shards rebuild the Size bytes.
	Size   uint32
	Needed uint8
	Shards []ShardName `max:"255"`
	// Signature lets others bring the word, which spares the leader a message to everyone.
	Signature chain.Signature
}

// A ShardName proves a shard, and says which seat was to pass it on. Half of a hash is enough, since only
// the leader could choose two shards with one name, and it can spoil its own block in simpler ways.
type ShardName struct {
	Hash   [16]byte
	Helper uint8
}

// Unsigned returns the bytes that the leader signs.
func (p BlockPart) Unsigned() []byte {
	p.Signature = chain.Signature{}
	return codec.Encode(&p)
}

// Word returns the leader's word in a Part or a Shard, and otherwise nil.
func (m *Message) Word() *BlockPart {
	if m.Shard != nil {
		return &m.Shard.Of
	}
	return m.Part
}

// A Shard is one piece of a part.
type Shard struct {
	Of    BlockPart
	Index uint8
	// PassOn, from the leader, asks the receiver to send the shard to all the others.
	PassOn bool
	Data   []byte
}

// WantShards asks for a part, or for enough shards to complete it, given the indexes of those that are held.
type WantShards struct {
	chain.Position
	Part uint8
	Held []uint8 `max:"255"`
}

// A Vote holds the sender's own vote, unless it is Carried.
type Vote struct {
	Vote chain.Vote
	// Subscribe asks a collector for the certificates of the vote's round.
	Subscribe bool
	// Window, with a commit, is the sender's offer to the next leader. See Window.
	Window uint32
	// Onward asks the receiver to carry the vote to these validators. Window then needs the signer's Seal.
	Onward  []chain.PublicKey `max:"16"`
	Carried bool
	Seal    *chain.Signature
}

// MaxOnward is how many validators a Vote may be carried to.
const MaxOnward = 16

// A Window tells a leader how many bytes of transactions a second the sender can check and run.
type Window struct{ Rate uint32 }

// Forward hands a coming leader what it should put in its block.
type Forward struct {
	Txs      [][]byte `max:"256"`
	Delivery *chain.Delivery
	// Adopt, from a node outside the set or beyond a cut, asks a validator to forward these as if a client had sent them.
	Adopt bool
	// Backlog says that these have waited long, and should get the room that fresh ones leave.
	Backlog bool
}

// MaxForwardTxs is how many transactions a Forward may hold.
const MaxForwardTxs = 256

// WantCandidate asks for a block that was proposed at a height, and may not be final yet. With a zero Hash,
// a validator asks for the best certificate of that height.
type WantCandidate struct {
	Height uint64
	Hash   chain.Hash
}

// A Candidate answers WantCandidate. Its Body is what CompactBody makes.
type Candidate struct {
	Header chain.Header
	Body   []byte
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

// A Block answers WantBlock. Without a Header it says that the sender lacks the block. A block's
// Body is what CompactBody makes.
type Block struct {
	WantBlock
	Header  *chain.CertifiedHeader
	Body    []byte
	Results [][]byte          `max:"393217"`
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
