package engine

import (
	"errors"

	"harbor/chain"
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

// Beat returns the node's sign of life for a shared signer, which holds some keys. confirm is an event, for
// when the signer has answered that the node's shift goes on.
func (e *Engine) Beat(own []chain.PublicKey) (_ shift.Beat, reach shift.Reach, confirm func()) {
	isLonely := e.stopped() || e.standing.SeekCompany(e.height, own) || e.JudgeClock().BreaksVoting()
	if !e.stopped() {
		reach = e.standing.CountReach(e.height, own)
	}
	sentAt := e.env.Uptime()
	confirm = func() {
		e.standing.OnShift(sentAt)
		e.advance()
	}
	return shift.Beat{
		Height: e.head.Height, ProviderHeight: e.head.NextProviderHeight, Lonely: isLonely, AtWork: !e.seat.IsFollower(),
		InTouch: e.standing.InTouch() && !isLonely, Signing: !e.stopped() && e.seat.IsSigning(e.height),
	}, reach, confirm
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
