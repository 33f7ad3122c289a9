// Package recovery gathers the answers that a validator needs before it signs after a start, and gives its own to others.
// The rules that weigh them are R1 to R8 and R10 of package consensus, and package seat applies those. R9 is here: a node
// whose blocks show that its signer has forgotten a vote comes under R4.
//
//	Status        A peer's reply over a link of its own says how far it has got, and how high its lock is (R8).
//	Lost          It precedes the reply of a peer that knows that it has lost its data (R4), or may have (R10).
//	Idle          It follows the reply where no block may ever come, if the peer has not voted (R7).
//	Call, Answer  The same question and a signed answer, through a third node, for a validator behind a cut.
//	Lock          It follows an Answer, and says what a Status would of the lock.
//
// An answer is safe to count only if it was given after this node started. A link begins after the start, and
// a carried Answer is signed over a nonce that was drawn at the start. An answer that is lost only delays signing.
package recovery

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

// A Recovery is one node's way back to signing.
type Recovery struct {
	*part.Env
	Seat *seat.Seat
	// Ahead is that of the node's catchup.Sync.
	Ahead func() (claimed, proven uint64)
	// Nonce is drawn at random for each start.
	Nonce chain.Hash
	// Checkpoint is the newest that the node knows of, or nil.
	Checkpoint *light.Checkpoint

	startTime   chain.Time
	startUptime time.Duration
	// accountedFor is the newest block that the node started with, or got under R4. Its votes up to there show nothing new.
	accountedFor uint64
	// votedAt holds, for each key, the newest of its votes that the node started with, or that it had lost and has fetched.
	votedAt map[chain.PublicKey]uint64
	// caughtAt holds those votes that a key has answered from below.
	caughtAt map[chain.PublicKey]uint64
	// newest is the last block that R9 has looked at.
	newest *ledger.Head
	// hasAwaitedNewcomers means that validators whom the disk does not know have had time to dial.
	hasAwaitedNewcomers bool
	// toldLoss means that some peers take this node to have lost its data.
	toldLoss bool
	rollCall rollCall
	asked    lockQuestion
}

// Start takes the time of the node's start.
func (r *Recovery) Start(at chain.Time) {
	r.startTime, r.startUptime, r.accountedFor = at, r.Uptime(), r.Seat.Blocks.Last()
	r.recallVotes()
	if r.Seat.Pen.IsUnsure() {
		r.Seat.Restart.Doubt()
	}
}

// OnReply takes the position in a peer's reply. A greeting from the same height may be lower. It is
// dropped once the peer has told of a loss, or it would later pass for an intact answer.
func (r *Recovery) OnReply(p *peerset.Peer, status *wire.Status) {
	p.SaidLost = p.SaidLost || r.hasForgotten(status.Position, p.Keys...)
	if p.Intact && p.SaidLost && r.Seat.Restart.HasLostData() { // R9
		r.dropAnswers(p)
	}
	p.Intact, p.SaidLost = !p.SaidLost, false
	position := status.Position
	if p.Greeting.Height == position.Height {
		position = p.Greeting
	}
	for _, key := range p.Keys {
		if _, again := r.Seat.Restart.AnswerOf(key); !again && p.Seat >= 0 {
			r.rollCall.greetedAt = r.Uptime()
		}
		r.Seat.Restart.OnAnswer(key, consensus.Answer{Position: position, Lost: !p.Intact})
		if p.Intact {
			r.Seat.Restart.OnLock(key, consensus.LockReport{Position: status.Position, Locked: status.Locked})
		}
	}
	if !p.Intact {
		p.Greeting = chain.Position{}
	}
}

// OnUnlinked forgets the answers of a stranger's keys that no other link holds, since anyone can draw keys.
func (r *Recovery) OnUnlinked(h *height.Height, p *peerset.Peer, unheld []chain.PublicKey) {
	r.rollCall.twin.dropCarrier(p)
	isStranger := p.Seat < 0 && (h.Parent.Signers == nil || p.SeatIn(h.Parent.Signers) < 0)
	for _, key := range unheld {
		if isStranger && !slices.Contains(r.Seat.Keys, key) {
			r.Seat.Restart.Forget(key)
		}
	}
}
