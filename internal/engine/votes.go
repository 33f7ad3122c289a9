package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/consensus/signer"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/standing"
	"harbor/internal/p2p/wire"
)

// vote asks the rules for their next action, and reports whether there was one.
func (e *Engine) vote(alarm *pace.Alarm) bool {
	if !e.takesPart() {
		return false
	}
	h := e.height
	// This node may have begun to run late since it entered the height.
	h.rules.Patience = max(h.rules.Patience, e.pace.Patience())
	presence, quietSince := e.leaderPresence()
	maySign := e.maySign()
	action := h.rules.Next(consensus.Situation{
		Now: alarm.Now, Clock: e.config.Clock.Now(), MaySign: maySign, AwaitsRoll: !maySign && e.awaitsRoll(), CanBuild: e.canBuild(),
		OthersSkip: e.othersSkip(), HalfSkips: h.tally.Power(h.skip()) > h.set.Power()/2,
		Leader: presence, QuietSince: quietSince, RoundTrip: e.rider.TripTo(h.rules.Leader()), HeardAt: h.round.block.Stream().HeardAt,
		WorkedAt: h.round.block.WorkedAt(alarm.Now), Building: e.builds(), Built: h.round.block.Built(),
	})
	switch h.round.givesUpAt = 0; {
	case action.Sign.Kind == chain.KindProposal:
		e.propose(action.Sign)
	case action.Sign.Kind == chain.KindSkip:
		e.skip()
	case action.Sign.Kind != 0:
		e.cast(action.Sign)
	case action.Repeat:
		e.repeat()
	default:
		if alarm.Set(action.Wake); action.TimesOut {
			h.round.givesUpAt = action.Wake
		}
		return false
	}
	return true
}

// takesPart is false at a height that is known to be decided already.
func (e *Engine) takesPart() bool { return !e.claims.Behind && e.holdsSeat() }

// holdsSeat is false at a position that the disk is past.
func (e *Engine) holdsSeat() bool {
	return e.isSeated() && e.flushedPosition() == e.height.round.Position
}

// isSeated is false outside the set, once a twin is seen, and on a retired ledger.
func (e *Engine) isSeated() bool {
	return e.height.rules.Self >= 0 && e.health.twin == "" && !e.config.Retired()
}

func (e *Engine) maySign() bool {
	return e.recovery.MaySign(e.height.round.Position, e.height.set, e.head.Signers)
}

func (h *height) skip() chain.Statement {
	return chain.Statement{Kind: chain.KindSkip, Position: h.round.Position}
}

// othersSkip counts the validators that are gone with those that skip, since no quorum can then form. A leader
// cannot know whom carriers take its block to, so it gives up for want of links only if it has no more than a third.
func (e *Engine) othersSkip() bool {
	h := e.height
	power := h.tally.Power(h.skip())
	if power == 0 {
		return false
	}
	var unlinked, gone uint64
	for seat, member := range h.set.Members() {
		if presence, _ := e.rider.Presence(seat, e.now()); presence == consensus.Gone {
			unlinked += member.Power
			if _, skipped := h.tally.Vote(h.skip(), seat); !skipped {
				gone += member.Power
			}
		}
	}
	if h.round.leader != nil && h.set.IsOverThird(h.set.Power()-unlinked) {
		gone = 0
	}
	return h.set.IsOverThird(power + gone)
}

func (e *Engine) leaderPresence() (_ consensus.Presence, quietSince time.Duration) {
	h := e.height
	leader := h.rules.Leader()
	if h.round.block.State() == roundblock.Invalid || h.round.Round == 0 && h.benched {
		return consensus.Faulty, 0
	}
	if _, skipped := h.tally.Vote(h.skip(), leader); skipped && leader != h.rules.Self {
		return consensus.Gone, 0
	}
	return e.rider.Presence(leader, e.now())
}

// mayLead reports whether a seat's turn would be waited for.
func (e *Engine) mayLead(seat int) bool {
	presence, _ := e.rider.Presence(seat, e.now())
	return presence == consensus.Present
}

// sign hands then a vote at the current position, once that is flushed. The node may have moved on by then.
func (e *Engine) sign(statement chain.Statement, then func(chain.Vote)) {
	h := e.height
	grounds := signer.Grounds{Opening: h.rules.Opening(), Lock: h.rules.Lock()}
	if statement.Kind == chain.KindProposal || statement.Kind == chain.KindPrepare {
		grounds.Block, grounds.Draft = h.blocks[statement.Block], h.round.block.Draft()
	} else if lock := grounds.Lock; lock != nil && lock.Round >= signer.KeptRounds {
		grounds.Block = h.blocks[lock.Block]
	}
	h.rules.OnSigned(statement)
	e.pen.Sign(h.set, statement, grounds, func(vote chain.Vote) {
		h.tally.AddGenuine(&vote)
		then(vote)
		e.collect(statement)
	})
}

// cast signs a prepare or commit, and sends it to those who collect it.
func (e *Engine) cast(statement chain.Statement) {
	h := e.height
	round := h.round
	e.sign(statement, func(vote chain.Vote) {
		if e.height != h {
			e.attend(e.height.rules.Leader())
			return
		}
		if vote.Kind == chain.KindCommit {
			round.route.Window = e.window.OfferAfterBlock()
		}
		e.post.Send(round.route.Cast(vote, e.now())...)
		if vote.Kind == chain.KindPrepare {
			e.sendRound(vote, 0, round.route.Seats()...)
			round.block.Stamp(&round.block.Trace.Prepared)
			return
		}
		e.sendRound(vote, round.route.Window, slices.Concat(h.forecast[0], round.route.Seats())...)
		// The next leader needs it for the attendance, and with it learns soonest that the block is final.
		for _, seat := range h.forecast[0] {
			if h.attended = append(h.attended, h.set.Members()[seat].Key); !round.route.Collects(seat) {
				e.sendTo(seat, &wire.Message{Vote: &wire.Vote{Vote: vote, Window: round.route.Window}})
			}
		}
	})
}

func (e *Engine) skip() {
	h := e.height
	// The next leader starts as soon as the skips add up, so what it needs goes ahead of them.
	next := h.rules.Schedule.Leader(h.round.Round + 1)
	e.attend(next)
	if lock := h.rules.Lock(); lock != nil {
		// From all to all, a lock would weigh as much as several full blocks. If many hold it, a few each reach the rest.
		few := e.peers.Spread(standing.AskedAtOnce, func(p *peerset.Peer) bool { return p.Seat != next })
		e.post.Send(append(e.peers.ToSeat(next), peerset.To(few...)...).Urgent(&wire.Message{Certificate: lock}))
	}
	e.touch.Skipped(e.now())
	e.sign(h.skip(), func(vote chain.Vote) { e.sendSkip(e.peers.Everyone(), &wire.Vote{Vote: vote}) })
}

func (e *Engine) sendSkip(to peerset.Audience, skip *wire.Vote) {
	e.post.Send(to.Urgent(&wire.Message{Vote: skip}))
	e.sendRound(skip.Vote, 0, e.comingLeaders()...)
}

// attend sends a leader this validator's commit of the parent, for the attendance record.
func (e *Engine) attend(leader int) {
	if e.commit == nil || e.claims.Behind {
		return
	}
	tally := e.tallies.At(e.commit.Height)
	if self := e.pen.Signer.Seat(tally.Set()); self >= 0 {
		if vote, signed := tally.Vote(e.commit.Statement, self); signed {
			e.sendTo(leader, &wire.Message{Vote: &wire.Vote{Vote: vote, Window: e.window.Offered()}})
			e.sendRound(vote, e.window.Offered(), leader)
		}
	}
}

func (e *Engine) onVote(p *peerset.Peer, m *wire.Vote) error {
	vote, round := &m.Vote, e.height.round
	if !vote.Kind.IsValid() || vote.Kind == chain.KindSkip && vote.Block != (chain.Hash{}) {
		return errors.New("a vote is of no known kind")
	}
	if m.Window > 0 && !m.Carried {
		e.window.Hear(p, m.Window, e.now())
	}
	// Only the head's certificate is at hand. Whoever asks for an older one must learn that there are blocks to fetch.
	if m.Subscribe && vote.Kind == chain.KindPrepare && vote.Height < e.head.Height && e.affords(p, peerset.CostOfAnswer) {
		e.send(p, e.announcement())
	}
	current, err := e.atHeight(p, vote.Height)
	tally := e.tallies.At(vote.Height)
	switch {
	case tally == nil:
		return err
	case int(vote.Signer) >= tally.Set().Len() || !m.Carried && !p.SpeaksFor(tally.Set(), int(vote.Signer)):
		return fmt.Errorf("a vote of validator %d came from another", vote.Signer)
	case current && vote.Round > round.Round+1:
		return errEarly
	case m.Carried || len(m.Onward) > 0:
		return e.onCarriedVote(p, m, tally)
	case !m.Subscribe:
	case current && vote.Round <= round.Round && vote.Kind == chain.KindSkip:
		// A skip is repeated to one peer after another, with a status that asks for the lock.
		if round.route.KeepQuestion(p); e.affords(p, peerset.CostOfAnswer) {
			e.sendCertificates(p, vote.Round, true)
		}
	case current && vote.Round <= round.Round:
		if round.route.Subscribe(p) {
			e.sendCertificates(p, vote.Round, vote.Kind == chain.KindCommit)
		}
	case !current && vote.Kind == chain.KindPrepare:
		// Whoever sends a commit has most likely asked with its prepare, and been answered.
		e.sendDecision(p, vote.Height)
	}
	if tally.Add(vote); !current {
		return nil
	}
	e.count(vote.Statement, p.HeardAt)
	// The vote counts at once, but its request for certificates must wait for its round.
	if m.Subscribe && vote.Round > round.Round {
		return errEarly
	}
	return nil
}

// count draws what follows from a vote of the current height, which came at an uptime and is in the tally.
func (e *Engine) count(statement chain.Statement, at time.Duration) {
	if round := e.height.round; statement.Kind == chain.KindSkip && statement.Round >= round.Round && round.firstSkip == 0 {
		round.firstSkip = at
	}
	if statement.Kind == chain.KindCommit {
		e.noteCommit(statement)
	}
	e.collect(statement)
}

// collect makes the certificate for a statement as soon as its votes allow.
func (e *Engine) collect(statement chain.Statement) {
	if h := e.height; h.rules.Needs(statement) {
		if certificate := h.tally.Certify(statement); certificate != nil {
			e.accept(certificate)
		}
	}
}

func (e *Engine) onCertificate(p *peerset.Peer, certificate *chain.Certificate) error {
	if ok, err := e.atHeight(p, certificate.Height); !ok {
		return err
	}
	if certificate.Kind != chain.KindSkip && e.height.rules.Needs(certificate.Statement) {
		e.height.fetch.teller = p
	}
	return e.checkAndAccept(certificate)
}

func (e *Engine) checkAndAccept(certificate *chain.Certificate) error {
	h := e.height
	if !h.rules.Needs(certificate.Statement) {
		return nil
	}
	if err := e.verifier.Certificate(certificate, h.set, h.tally.Checked); err != nil {
		return err
	}
	h.tally.AddCertificate(certificate)
	e.accept(certificate)
	return nil
}

// accept gives the rules a genuine certificate.
func (e *Engine) accept(certificate *chain.Certificate) {
	h := e.height
	if h.putsOff(certificate) {
		return
	}
	if round := h.round; certificate.Position == round.Position {
		// Where R1 or R2 holds, the node's former self never signed. So another process did.
		if self := h.rules.Self; self >= 0 && certificate.Has(self) && !h.rules.Signed(certificate.Kind) && e.takesPart() && e.maySign() {
			e.sawTwin("a certificate holds a vote that this one did not cast")
		}
		switch certificate.Kind {
		case chain.KindPrepare:
			round.block.Stamp(&round.block.Trace.Locked)
		case chain.KindCommit:
			round.block.Stamp(&round.block.Trace.Certified)
		}
	}
	if h.rules.Needs(certificate.Statement) && !e.claims.Behind {
		e.post.Send(h.round.route.Publish(certificate, h.tally))
		e.carryCertificate(certificate)
	}
	if took := h.rules.SkipTook(e.now()); certificate.Kind == chain.KindSkip && h.rules.Needs(certificate.Statement) && took > e.pace.Patience() {
		e.pace.Observe(took)
	}
	lock, skipped := h.rules.Lock(), certificate.Position == h.round.Position && h.rules.Signed(chain.KindSkip)
	h.rules.OnCertificate(certificate, e.now())
	moves := h.rules.Position() != h.round.Position
	if moves {
		e.enterRound()
	}
	// Peers take whoever is silent through a skipped round for dead, until its next word.
	if moves && !skipped && e.takesPart() {
		e.broadcast(e.announcement())
	}
	// A lock may come after this validator's skip. A leader that lacks it would waste its round on a new block.
	if now := h.rules.Lock(); now != nil && now.Round < h.round.Round && (moves || now != lock) && e.takesPart() {
		e.sendTo(h.rules.Leader(), &wire.Message{Certificate: now})
	}
}
