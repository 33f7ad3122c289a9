package engine

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/upkeep"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/signer/shift"
)

// An engine is a validator's or a follower's for life. When a standby takes over, or is replaced, its engine ends and
// another starts. That is a restart, except that the clients' transactions stay, and so does the state, which could take minutes to load.

// A Legacy is what an engine leaves to the next one in its process.
type Legacy struct {
	machine *ledger.Machine
	commit  *chain.Certificate
	backlog upkeep.Backlog
	waiting []verify.Candidate
}

// Beat returns the node's sign of life for a shared signer, which holds some keys.
func (e *Engine) Beat(own []chain.PublicKey) shift.Beat {
	return shift.Beat{
		Height: e.head.Height, ProviderHeight: e.head.NextProviderHeight, Lonely: e.isLonely(),
		InTouch: !e.stopped() && e.standing.InTouch() && e.reachesBeyond(own), Signing: !e.stopped() && e.seat.IsSigning(e.height),
	}
}

// reachesBeyond is false for a follower whose only validator is its own, unless that one needs no other.
func (e *Engine) reachesBeyond(own []chain.PublicKey) bool {
	h := e.height
	return h.Self >= 0 || slices.ContainsFunc(e.env.Peers.All(), func(p *peerset.Peer) bool {
		if p.Seat < 0 {
			return false
		}
		set := e.env.Peers.Members()
		member := set.Members()[p.Seat]
		return !slices.Contains(own, member.Key) || set.IsQuorum(member.Power)
	})
}

// isLonely is false for a validator that needs no other.
func (e *Engine) isLonely() bool {
	h, since := e.height, e.env.Uptime()-time.Second
	hasSpoken := func(p *peerset.Peer) bool { return p.Seat >= 0 && p.HeardAt > since }
	return h.Self >= 0 && !h.Set.IsQuorum(h.Member(h.Self).Power) && !slices.ContainsFunc(e.env.Peers.All(), hasSpoken)
}

// EndShift stops the engine with shift.ErrOver. Its jobs still end in good order, so that the state stays whole.
func (e *Engine) EndShift() {
	e.fail(shift.ErrOver)
	e.snapshots.Interrupt()
}

func (e *Engine) isEndingShift() bool { return errors.Is(e.err, shift.ErrOver) }

// Bequeath is Close after EndShift. It fails if the engine has met any other error.
func (e *Engine) Bequeath() (*Legacy, error) {
	if !e.isEndingShift() {
		return nil, errors.Join(e.err, e.Close())
	}
	e.pipeline.Discard()
	legacy := &Legacy{machine: e.machine.Load(), commit: e.commit, backlog: e.keeper.Leave(), waiting: e.intake.Bequeath()}
	return legacy, e.Close()
}
