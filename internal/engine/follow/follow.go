// Package follow takes in the block of a round that another validator leads.
//
// The leader streams numbered parts (Part, Shard), and then signs the header (Proposal). This part checks who sent each,
// has the parts checked and run as they come, and hands the voter the proposal and the verdict. If the leader is not
// heard, it seeks a peer that hears it, and takes the same words from there (Brought).
//
// The voter is told that a block is valid only when this node has run it to the very header that the leader signed.
// So a leader that sends different parts to different validators only loses its round. On a quick ledger it may send
// an outline, and sign no header (outline.go). Validators then prepare different blocks, with the same result.
package follow

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/ahead"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/route"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/thinlink"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// A Voter takes what has been checked here.
type Voter interface {
	TakeCertificate(*height.Height, *chain.Certificate) error
	TakeProposal(h *height.Height, proposal *wire.Proposal, arrived chain.Time)
	// Refuse keeps the round's block from being prepared, unless it is the lock's.
	Refuse(*height.Height)
	AddBlock(*height.Height, *chain.Block)
}

// A Follower follows the leaders of one node's rounds.
type Follower struct {
	*part.Env
	Seat   *seat.Seat
	Voter  Voter
	Router *route.Router
	Rider  *carry.Rider
	Window *flow.Window
	Link   *thinlink.Link
	Ahead  *ahead.Blocks
}

// OnPart takes the leader's word on a part of the current round, which comes alone or with a shard.
func (f *Follower) OnPart(h *height.Height, p *peerset.Peer, word *wire.BlockPart, shard *wire.Shard) error {
	if p.Seat < 0 {
		return nil
	}
	block, leader := h.Round.Block, h.Leader()
	onward, err := block.OnPart(word, shard, p, f.Uptime())
	if errors.Is(err, spread.ErrUnsigned) && (word.IsAhead || f.Ahead.MayBeStale(h)) {
		f.Charge(p, peerset.CostOfAnswer)
		return nil
	}
	if f.Out.Post(f.Window.Time(onward)...); block.Stream().HeardAt != 0 {
		f.Peers.Vouch(leader)
	}
	if p.Seat == leader {
		f.Rider.Heard(&wire.Brought{Part: word})
	}
	switch {
	case shard != nil:
		f.Router.CarryShard(h, shard, p.Seat)
	case p.Seat == leader:
		f.Router.CarryWord(h, word.Number)
	}
	return err
}

// Advance checks the parts of another's block, unless that has come whole.
func (f *Follower) Advance(h *height.Height, alarm *pace.Alarm) {
	if h.Final() == nil {
		f.Out.Post(h.Round.Route.AskOthers(alarm)...)
		f.Router.UrgeSkips(h, alarm)
		f.Out.Post(h.Round.Block.Stream().Redeal(alarm)...)
		f.seek(h, alarm)
		f.foresee(h, alarm)
	}
	block := h.Round.Block
	if !h.Saving && !h.HasProposedBlock() {
		block.Follow(f.Window.CheckedBytes(h.Failed), h.IsProposalCertified())
	}
	if !h.Leads() && block.State() == roundblock.Streaming && f.Seat.TakesPart(h) {
		f.raiseOffer(h, alarm.Now)
	}
}

// raiseOffer tells the leader if this node can take more than it has offered. Through a carrier, an offer goes with a vote.
func (f *Follower) raiseOffer(h *height.Height, now time.Duration) {
	if offer := f.Window.Raise(h.RoundStart(), now); offer > 0 {
		f.Out.Send(outbox.Control, f.Peers.ToSeat(h.Leader()), &wire.Message{Window: &wire.Window{Rate: offer}})
		if f.Rider.Via() != nil {
			f.Router.Attend(h, h.Leader())
		}
	}
}

// OnProbe answers a member that is timing its uplink, or takes its answer.
func (f *Follower) OnProbe(p *peerset.Peer, m *wire.Probe) {
	if m.IsAnswer {
		f.Window.OnProbed(p, m.Number)
	} else if p.Seat >= 0 {
		f.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Probe: &wire.Probe{Number: m.Number, IsAnswer: true}})
	}
}

// seek looks for a carrier while the leader is not heard.
func (f *Follower) seek(h *height.Height, alarm *pace.Alarm) {
	if h.Leads() || !f.Seat.TakesPart(h) || h.RoundStart() == consensus.Forever || f.Link.AwaitsLeader(h, alarm) {
		return
	}
	begun, proposalAt := h.Expects(f.Peers.TripTo(h.Leader()), h.Round.Block.WorkedAt(alarm.Now))
	if h.Parent.IsQuick() {
		// Only a turn's first block is sure to begin with a greeting.
		begun += f.Pace.Beat()
	}
	heardAt := h.Round.Block.Stream().HeardAt
	expected := carry.Expected{First: begun, Next: heardAt + f.Pace.Beat(), Proposal: proposalAt}
	if !f.Pace.Greets() {
		expected.First = pace.Never
	} else if heardAt != 0 {
		expected.First, expected.Overtaken = min(begun, heardAt), true
	}
	f.Out.Post(f.Rider.Seek(expected, alarm)...)
}

// foresee watches the paths to the leaders and collectors that this validator is about to need. One that attends no block is most likely down.
func (f *Follower) foresee(h *height.Height, alarm *pace.Alarm) {
	if !f.Seat.TakesPart(h) || h.RoundStart() == consensus.Forever || f.Link.IsThin(h) {
		return
	}
	route := h.Round.Route
	isAnxious := route.IsWary() || alarm.Now > h.RoundStart()+f.Pace.Usual()
	needed := func() []int {
		seats := append([]int{h.Leader()}, h.Forecast[0]...)
		if isAnxious || f.Rider.IsGuessing() {
			seats = append(seats, route.RecentSeats()...)
		}
		return slices.DeleteFunc(seats, func(seat int) bool { return seat >= h.Set.Len() || h.IsAbsent(seat) })
	}
	f.Out.Post(f.Rider.Foresee(needed, isAnxious, alarm)...)
}

// Judge takes the verdict on the round's block, and reports whether one has just been reached. void says why this
// validator's own block came to nothing, if it did.
func (f *Follower) Judge(h *height.Height) (judged bool, void error) {
	judged, block, cause := h.Round.Block.Judge()
	if !judged {
		return false, nil
	}
	switch h.Round.Block.State() {
	case roundblock.Valid:
		if f.completeOutline(h, block); f.putsOffFairTurns(h, block) || f.dragsTurnOut(h, block) || f.isTooFull(h, block) {
			f.Voter.Refuse(h)
		}
		f.Voter.AddBlock(h, block)
	case roundblock.Unread:
		// It is fetched whole once it has a certificate.
	case roundblock.Invalid:
		// An honest leader may have sent it ahead, before its parent was replaced or switched quick blocks off.
		if errors.Is(cause, ledger.ErrOutOfTurn) && f.Ahead.MayBeStale(h) {
			break
		}
		f.Log.Warn("the leader proposed an invalid block", "height", h.Number, "round", h.Round.Round,
			"leader", h.Member(h.Leader()).Name, "cause", cause)
	default:
		void = cause
	}
	return true, void
}

// putsOffFairTurns reports whether another's block of round 0 leaves out a move to newer rules that is due. Without
// fair turns, a minority could lead every such block, and so keep the rules that let it.
func (f *Follower) putsOffFairTurns(h *height.Height, block *chain.Block) bool {
	if h.Parent.Rules >= chain.FairRules || h.Round.Round > 0 || h.Leads() || ledger.QuorumRules(h.Set, f.Peers.RulesOf) < chain.FairRules {
		return false
	}
	body, err := chain.DecodeBody(block.Body)
	return err == nil && (len(body.Deliveries) == 0 || !body.Deliveries[0].MovesRules())
}

// isTooFull reports whether a block holds anything, where this validator backs only an empty one. That is so at an
// abandoned height, since readers who had the lost block would pass over whatever took its place.
func (f *Follower) isTooFull(h *height.Height, block *chain.Block) bool {
	if block.Header.TxCount > 0 {
		return h.Abandoned || f.Seat.KeepsEnough(h)
	}
	// A halted ledger has no valid block without a packet.
	if !h.Abandoned || f.IsHalted(h.Parent) {
		return false
	}
	body, err := chain.DecodeBody(block.Body)
	return err == nil && len(body.Relayed()) > 0
}
