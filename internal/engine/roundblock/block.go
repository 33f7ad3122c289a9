// Package roundblock is one round's block at one validator, from its first part to the verdict on it. A
// Block owns the stream that carries the parts, their checks, the run that they feed, and the proposal
// that says what they must lead to.
//
//	Streaming → Closing → Valid, Invalid, Unread or Void
//
// A bad part ends a block that is still Streaming. A block that is proposed again under a lock has no
// parts, and so stays Streaming: its body is a candidate of the height.
package roundblock

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/engine/execute"
	"harbor/internal/engine/job"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/trace"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/p2p/compact"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// A State is how far a block has got.
type State uint8

// The states. The last four are verdicts.
const (
	// Streaming means that more parts may come.
	Streaming State = iota
	// Closing means that the number of parts is known, and some are yet to come or to be run.
	Closing
	// Valid means that it has been run, and to the proposed header unless this validator leads.
	Valid
	// Invalid means that no honest leader would have sent it.
	Invalid
	// Unread means that its parts refer to older blocks which this node lacks. The leader may be honest.
	Unread
	// Void means that this validator's own block came to nothing, as when the lease ended under it.
	Void
)

// IsVerdict reports whether the block has got as far as it will.
func (s State) IsVerdict() bool { return s >= Valid }

// Config is what every round's block works with.
type Config struct {
	spread.Config
	Verifier   *verify.Verifier
	Background job.Runner
	Past       *Past
	// OnPart takes the bytes of transactions in each part that is ready to run.
	OnPart func(bytes int)
	// Clock is the wall clock, for the trace.
	Clock func() chain.Time
}

// A Block is what one validator holds of one round's block.
type Block struct {
	// Trace has the round's stages. Those of the votes are for the caller to stamp.
	Trace trace.Block

	config   Config
	parent   verify.Parent
	state    State
	isOwn    bool
	hasTxs   bool
	stream   *spread.Stream
	run      *execute.Run
	proposal *wire.Proposal
	// outline stands in for the proposal until the block has been run. The first of them came at endedAt.
	outline *wire.Proposal
	endedAt time.Duration
	// checking counts the parts that are being checked.
	checking int
	tab      wire.Tab
	// txBytes is the size of the transactions in the parts that have been decoded, and excess the parts that took
	// it past what is checked on the leader's word.
	txBytes atomic.Int64
	excess  []decoded
}

// New starts the block after parent, in a round whose leader has that seat.
func New(config Config, parent verify.Parent, position chain.Position, leader int) *Block {
	return &Block{
		config: config, parent: parent, isOwn: leader == config.Peers.Self(),
		stream: spread.New(config.Config, position, leader), run: execute.NewRun(config.Peers.Members().Members()[leader].Name),
	}
}

// State returns how far the block had got at the last Judge.
func (b *Block) State() State { return b.state }

// Stream returns the block's parts, which peers may ask for after the round has ended.
func (b *Block) Stream() *spread.Stream { return b.stream }

// Run returns what the pipeline is to work on.
func (b *Block) Run() *execute.Run { return b.run }

// Proposal returns the round's first, or nil.
func (b *Block) Proposal() *wire.Proposal { return b.proposal }

// IsBegun reports whether the leader has shown any sign of the block.
func (b *Block) IsBegun() bool { return b.proposal != nil || b.outline != nil || b.stream.IsBegun() }

// IsOpen reports whether the block's opening is here.
func (b *Block) IsOpen() bool { return b.run.IsOpen() }

// Built returns the hash of this validator's own block once that is Valid, and otherwise zero.
func (b *Block) Built() (hash chain.Hash) {
	if b.isOwn && b.state == Valid {
		hash = b.run.Result.Hash
	}
	return hash
}

// Draft returns the block as the log will store it, or nil before it has been run.
func (b *Block) Draft() *blockstore.Draft { return b.run.Draft }

// WorkedAt returns when this node last worked on the block.
func (b *Block) WorkedAt(now time.Duration) time.Duration {
	if b.checking > 0 || b.run.Working {
		return now
	}
	return b.run.SteppedAt
}

// MayBecome reports whether the parts are still on their way to being the block with a hash.
func (b *Block) MayBecome(hash chain.Hash) bool {
	switch b.state {
	case Streaming:
		return b.proposal == nil && b.stream.IsBegun()
	case Closing:
		return b.proposal == nil || b.proposal.Vote.Block == hash
	default:
		return false
	}
}

// IsWhole reports whether all the parts that the proposal counts are here.
func (b *Block) IsWhole() bool {
	end := cmp.Or(b.proposal, b.outline)
	return end != nil && b.stream.IsWhole(int(end.Parts))
}

// Outline returns the leader's word that the block has all its parts, or nil if it has sent none.
func (b *Block) Outline() *wire.Proposal { return b.outline }

// EndedAt returns the uptime at which the outline or else the proposal was taken, or 0.
func (b *Block) EndedAt() time.Duration { return b.endedAt }

// OutlinedAt is EndedAt for a block with an outline, and otherwise 0.
func (b *Block) OutlinedAt() time.Duration {
	if b.outline == nil {
		return 0
	}
	return b.endedAt
}

// TakeOutline takes the round's first, which arrived then by the wall clock.
func (b *Block) TakeOutline(outline *wire.Proposal, arrived chain.Time, now time.Duration) {
	b.outline, b.endedAt, b.Trace.Proposed = outline, max(now, 1), arrived
	b.stream.Expect(int(outline.Parts), now)
	b.close(int(outline.Parts))
}

// IsAhead reports whether the block was begun before its parent was final.
func (b *Block) IsAhead() bool { return b.stream.Position().Height > b.parent.Head.Height+1 }

// IsInherited is IsAhead for a ledger without quick blocks.
func (b *Block) IsInherited() bool { return b.IsAhead() && b.parent.Head.Gap() == 0 }

// Rebase gives such a block its parent, which has become final at an uptime.
func (b *Block) Rebase(parent verify.Parent, now time.Duration) {
	b.parent = parent
	if b.stream.HeardAt != 0 {
		b.stream.HeardAt = now
	}
}

// HasTxs reports whether this leader has dealt any.
func (b *Block) HasTxs() bool { return b.hasTxs }

// Stamp records the first time that a stage of the Trace is reached.
func (b *Block) Stamp(stage *chain.Time) {
	if *stage == 0 {
		*stage = b.config.Clock()
	}
}

// Deal sends this leader's next part, whose transactions it has checked. One that holds nothing is a
// sign of life.
func (b *Block) Deal(part *verify.Part, helpers peerset.Helpers, haste spread.Haste, send func([]outbox.Letter)) {
	finder := b.config.Past.finder(b.stream.Position())
	encode := func() []byte {
		if part.Opening == nil && len(part.Txs) == 0 {
			return nil
		}
		contents := wire.Contents{Opening: part.Opening, Txs: make([][]byte, len(part.Txs))}
		for i, tx := range part.Txs {
			contents.Txs[i] = tx.Raw
		}
		return contents.Encode(finder)
	}
	b.put(b.stream.Len(), part)
	b.hasTxs = b.hasTxs || len(part.Txs) > 0
	b.Stamp(&b.Trace.FirstPart)
	b.stream.Deal(spread.Hand{Encode: encode, TxBytes: bytesOf(part), Helpers: helpers, Haste: haste, IsAhead: b.IsInherited()}, send)
}

func (b *Block) put(number int, part *verify.Part) {
	b.run.Put(number, part)
	b.config.OnPart(bytesOf(part))
}

func bytesOf(part *verify.Part) (bytes int) {
	for _, tx := range part.Txs {
		bytes += len(tx.Raw)
	}
	return bytes
}

// End says that this leader has dealt its last part.
func (b *Block) End() {
	b.close(b.stream.Len())
	b.Stamp(&b.Trace.Whole)
}

func (b *Block) close(parts int) {
	if b.run.End(parts); b.state == Streaming {
		b.state = Closing
	}
}

// Propose takes the round's first proposal, which arrived then by the wall clock.
func (b *Block) Propose(proposal *wire.Proposal, arrived chain.Time, now time.Duration) {
	b.proposal, b.Trace.Proposed, b.endedAt = proposal, arrived, cmp.Or(b.endedAt, now)
	if proposal.Parts > 0 && !b.isOwn {
		b.stream.Expect(int(proposal.Parts), now)
		b.close(int(proposal.Parts))
		b.Trace.LateTxs = max(int(proposal.Header.TxCount)-b.run.TxsRun, 0)
		b.config.Work.LateTxs.Add(uint64(b.Trace.LateTxs))
	}
}

// Judge gives the verdict once the run is over, and reports whether this call did. It returns a Valid
// block, or why the block is not.
func (b *Block) Judge() (judged bool, _ *chain.Block, cause error) {
	if b.state.IsVerdict() || !b.run.IsOver() {
		return false, nil, nil
	}
	b.Stamp(&b.Trace.Executed)
	switch result, err := b.run.Result, b.run.Err; {
	case err == nil && (b.isOwn || b.outline != nil || result.Hash == b.proposal.Vote.Block):
		b.state = Valid
		return true, result.Block, nil
	case b.isOwn:
		b.state, cause = Void, err
	case errors.Is(err, compact.ErrUnknown):
		b.state, cause = Unread, err
		b.config.Work.Unread.Add(1)
	case err == nil:
		b.state, cause = Invalid, ledger.ErrDiverged
	default:
		b.state, cause = Invalid, err
	}
	return true, nil, cause
}
