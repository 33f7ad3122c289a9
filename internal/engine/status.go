package engine

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/standing"
	"harbor/internal/p2p/wire"
)

// Status is what a node says of itself. None of it is proven.
type Status struct {
	// Height and Time are those of the newest final block. Round is the one being voted on.
	Height uint64
	Time   chain.Time
	Round  uint32
	// NetworkHeight is the height that over a third of the power claims, to show a sync's progress.
	NetworkHeight uint64
	CaughtUp      bool
	// Stranded means that the ledger goes on without this node's transactions.
	Stranded bool
	// Halted means that the lease has run out, and Stalled that blocks have stopped for another reason.
	Halted  bool
	Stalled bool
	// Validator is this node's name in the current set, if it is in it. Signing is whether it may vote.
	Validator string
	Signing   bool
	// Missed counts the blocks in a row that the validator did not attend.
	Missed    uint64
	Peers     int
	PoolTxs   int
	PoolBytes int
	// Absent names the validators that seem to be down.
	Absent []string
	// Problem is something that the operator should see, or empty.
	Problem string
	// TooLate is a warning that the validator signs too late to attend, or empty.
	TooLate string
}

// health is what the node has last said or learnt of itself.
type health struct {
	startHeight    uint64
	turn, caughtUp bool
	// twin says how the node learnt that another process uses its key.
	twin string
	// toldLoss means that some peers take this node to have lost its data.
	toldLoss bool
	// passedOver counts the blocks in a row that had room for this node's transactions, and held none.
	passedOver int
	// askedAt is when a peer was last asked why the head has not moved.
	askedAt  time.Duration
	lateness lateness
	// spareAt, unless 0, is when a node that is still far behind next asks to be sent no new parts.
	spareAt time.Duration
	// received is the bytes that have come since spareAt was set.
	received uint64
	// thinUntil is the uptime until which it takes its link for thin.
	thinUntil time.Duration
}

const (
	askEvery     = time.Second
	stalledAfter = 4 * time.Second
)

// Status returns what the node says of itself.
func (e *Engine) Status() Status {
	h, head := e.height, e.head
	status := Status{
		Height: head.Height, Time: head.Time, Round: h.round.Round, NetworkHeight: e.claims.NetworkHeight - 1,
		CaughtUp: e.CaughtUp(), Halted: e.CaughtUp() && e.halted(), Signing: e.isSigning(),
		Peers: len(e.peers.All()), PoolTxs: e.clients.Len(), PoolBytes: e.clients.Bytes(), Problem: e.health.twin,
	}
	status.Stalled, status.Stranded, status.Absent = !status.Halted && e.stalled(), e.Stranded(), e.absent()
	if h.rules.Self >= 0 {
		status.Validator = h.set.Members()[h.rules.Self].Name
		status.Missed, status.TooLate = uint64(e.tallies.Missed(status.Validator)), e.latenessProblem()
	}
	if status.Problem == "" && !status.Signing {
		status.Problem = e.lossProblem(status.Stalled)
	}
	if status.Problem == "" && status.Stalled && e.isHeadInTheFuture() {
		status.Problem = "the newest block is stamped " + head.Time.String() + ", ahead of most validators' clocks, and the ledger waits until they reach that; " +
			"if they have been set back by mistake, set them right"
	}
	if e.stopped() {
		status.Problem = e.err.Error()
	}
	return status
}

// isSigning reports whether the validator may vote. It takes no part while it saves a block, since its disk and
// quicker peers are then a height ahead of it. That is no break in signing if it has voted for that block.
func (e *Engine) isSigning() bool {
	h := e.height
	savesItsVote := h.saving && h.rules.Signed(chain.KindCommit) && e.claims.NetworkHeight <= h.rules.Number+1
	return !e.stopped() && (e.takesPart() || savesItsVote && e.isSeated()) && e.maySign()
}

// Stranded reports whether the node cannot get its clients' transactions saved. One block that lacks them
// says more of its leader than of this node.
func (e *Engine) Stranded() bool { return e.health.passedOver > 1 }

// Turn reports whether the node wants a relay's packets now: it is about to lead, or it is halted.
func (e *Engine) Turn() bool { return e.health.turn }

func (e *Engine) stalled() bool { return e.now() > e.height.rules.Due+stalledAfter }

func (e *Engine) halted() bool { return e.blockTime() > e.head.LeaseEnd }

// lookForTwin looks for a linked process with the key of this node's seat. A key that was rotated away may
// be a thief's, so it counts only where this node may sign with it, and not at the old heights that it passes.
func (e *Engine) lookForTwin() {
	self := e.peers.Self()
	if self < 0 || len(e.peers.At(self)) == 0 {
		return
	}
	if isNewest := e.height.set.Members()[self].Key == e.config.Keys[0].Public(); isNewest || e.takesPart() && e.maySign() {
		e.sawTwin("it is linked to this one")
	}
}

// sawTwin ends all signing. Only a restart resumes it, since R1 and R2 then cover what the other
// process signed.
func (e *Engine) sawTwin(how string) {
	if e.health.twin == "" {
		e.health.twin = "another process uses this validator's key (" + how + "); this one has stopped signing: " +
			"stop the other, then restart this one"
		e.log.Error(e.health.twin)
	}
}

func (e *Engine) weighClaims() {
	number := e.height.rules.Number
	view := standing.View{Height: number, HeadTime: e.head.Time, Replaying: e.isReplaying(), Doubts: e.sync.Doubts(e.head)}
	view.Seated = e.height.rules.Self >= 0
	// A retired ledger's node answers without a quorum, so it must notice peers that are ahead under newer keys.
	if view.Doubts && e.config.Retired() {
		view.Heirs = e.newestHeirs()
	}
	if e.claims.NetworkHeight > number+1 {
		e.sync.NetworkHolds(e.claims.NetworkHeight - 2)
	}
	// Peers sent no lock or vote while this node stood at an older height.
	if e.claims.Weigh(view) && number > e.health.startHeight {
		e.broadcast(&wire.Message{Status: e.ownStatus(true)})
	}
	e.networkHeight.Store(e.claims.NetworkHeight - 1)
	e.getOverLoss()
}

// isReplaying reports whether the node's own log has got past its state, other than by the block being saved.
func (e *Engine) isReplaying() bool {
	h := e.height
	return e.blocks.Last() > h.rules.Number || e.blocks.Last() == h.rules.Number && (!h.saving || h.logRead)
}

// handsOver reports whether this validator may have committed a block, past its head, that changes the set.
func (e *Engine) handsOver() bool {
	lock := e.pen.Signer.Memory().Lock
	return lock != nil && lock.Height > e.head.Height && e.mayChangeSet(lock)
}

func (e *Engine) mayChangeSet(lock *chain.Certificate) bool {
	block := e.height.blocks[lock.Block]
	return block == nil || block.Header.NextSigners != block.Header.Signers
}

// watch keeps CaughtUp and Turn up to date, and asks around when the head has stopped moving. A node that
// runs no round timer would otherwise never learn of a block that it missed.
func (e *Engine) watch(alarm *pace.Alarm) {
	h, s := e.height, &e.health
	ask, until := e.touch.Watch(h.rules.Number, alarm), time.Duration(0)
	if len(ask) > 0 {
		e.skipRound(peerset.To(ask...))
	}
	for _, p := range e.proof.Watch(h.rules.Number, e.handsOver(), alarm) {
		e.send(p, p.Echo(alarm.Now))
	}
	if e.claims.CaughtUp() {
		until = min(e.touch.Until(), e.proof.Until())
	}
	if e.currentUntil.Store(int64(until)); s.caughtUp != e.CaughtUp() {
		s.caughtUp = !s.caughtUp
		e.config.OnCaughtUp()
	}
	leadsSoon := h.round.leader != nil && alarm.Reached(h.rules.Due-pace.RelayLead-pace.Lead(e.window.Work(0))/2)
	if turn := e.takesDeliveries() && !e.claims.Behind && (e.halted() || leadsSoon); turn != s.turn {
		s.turn = turn
		e.config.OnTurn()
	}
	overdue := s.askedAt
	if s.caughtUp {
		overdue = max(overdue, h.rules.Due)
	}
	if gap := max(askEvery, e.pace.Patience()); alarm.Reached(overdue + gap) {
		s.askedAt = alarm.Now
		alarm.Set(alarm.Now + gap)
		// The provider's word on a doubted set comes with no event.
		if e.claims.Behind {
			if e.weighClaims(); !e.claims.Behind {
				alarm.Set(alarm.Now)
			}
		}
		if p := e.peers.Next(func(*peerset.Peer) bool { return true }); p != nil {
			ask = append(ask, p)
		}
		// While the round still has time, most who are unheard merely have nothing to say.
		if stalled := e.stalled(); stalled || alarm.Now >= h.rules.Due+gap && h.round.givesUpAt == 0 {
			ask = append(ask, e.touch.Unheard(h.rules.Due, alarm.Now, stalled)...)
		}
		if len(e.config.Keys) == 0 && len(e.peers.All()) < peerset.FollowerLinks/2 && e.stalled() {
			e.dial()
		}
	}
	if len(ask) > 0 {
		e.post.Send(peerset.To(ask...).Urgent(&wire.Message{Status: e.ownStatus(true)}))
	}
}
