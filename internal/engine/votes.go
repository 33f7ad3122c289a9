package engine

import (
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/consensus/signer"
	"harbor/internal/p2p/wire"
)

// vote asks the rules for their next action, and reports whether there was one.
func (e *Engine) vote(wake *alarm) bool {
	if !e.takesPart() {
		return false
	}
	h := e.height
	leader, quietSince := e.leaderPresence()
	action := h.rules.Next(consensus.Situation{
		Now: e.now(), Clock: e.config.Clock.Now(), MaySign: e.maySign(), CanBuild: e.canBuild(),
		OthersSkip: e.othersSkip(), Leader: leader, QuietSince: quietSince,
	})
	switch {
	case action.Sign.Kind == chain.KindProposal:
		e.propose(action.Sign)
	case action.Sign.Kind != 0:
		e.cast(action.Sign)
	case action.Repeat:
		e.repeat()
	default:
		wake.set(action.Wake)
		return false
	}
	return true
}

// takesPart is false at a height that is known to be decided already, and once a twin is seen.
func (e *Engine) takesPart() bool {
	return e.height.rules.Self >= 0 && !e.standing.behind && e.standing.twin == "" &&
		e.flushedPosition() == e.height.round.Position
}

func (e *Engine) maySign() bool {
	return e.recovery.MaySign(e.height.round.Position, e.height.set, e.Head().Signers)
}

func (e *Engine) canBuild() bool {
	head, now := e.Head(), e.blockTime()
	return (now <= head.LeaseEnd || e.deliveries.HasPacket()) && (!head.Retiring || now <= head.RetireAt)
}

func (e *Engine) blockTime() chain.Time { return max(e.config.Clock.Now(), e.Head().Time+1) }

func (h *height) skip() chain.Statement {
	return chain.Statement{Kind: chain.KindSkip, Position: h.round.Position}
}

// othersSkip counts the validators out of reach with those that skip, since no quorum can then form.
func (e *Engine) othersSkip() bool {
	h := e.height
	power := h.tally.Power(h.skip())
	if power == 0 {
		return false
	}
	for index, member := range h.set.Members() {
		if _, skipped := h.tally.Vote(h.skip(), index); !skipped && index != h.rules.Self && len(e.linksTo(index)) == 0 {
			power += member.Power
		}
	}
	return h.set.IsOverThird(power)
}

func (e *Engine) leaderPresence() (_ consensus.Presence, quietSince time.Duration) {
	h := e.height
	leader := h.rules.Leader()
	if leader == h.rules.Self {
		return consensus.Present, 0
	}
	links := e.linksTo(leader)
	if _, skipped := h.tally.Vote(h.skip(), leader); skipped || len(links) == 0 {
		return consensus.Gone, 0
	}
	for _, l := range links {
		if !l.isQuiet() {
			return consensus.Present, 0
		}
		quietSince = max(quietSince, l.quietSince)
	}
	return consensus.Quiet, quietSince
}

// sign flushes and signs a statement at the current position. A failure stops the node.
func (e *Engine) sign(statement chain.Statement) (chain.Vote, bool) {
	h := e.height
	grounds := signer.Grounds{Opening: h.rules.Opening(), Lock: h.rules.Lock()}
	if statement.Kind == chain.KindProposal || statement.Kind == chain.KindPrepare {
		grounds.Block = h.blocks[statement.Block]
	}
	vote, err := e.signer.Sign(h.set, statement, grounds)
	if err != nil {
		e.fail(err)
		return vote, false
	}
	h.rules.OnSigned(statement)
	h.tally.AddGenuine(&vote)
	return vote, true
}

// cast signs a prepare, commit or skip, and sends it to those who collect it.
func (e *Engine) cast(statement chain.Statement) {
	h := e.height
	vote, ok := e.sign(statement)
	if !ok {
		return
	}
	if statement.Kind == chain.KindSkip {
		// The next leader proposes as soon as the skips add up, so what it needs goes ahead of them.
		e.attend(h.rules.Schedule.Leader(h.round.Round + 1))
		e.forwardNow()
		if lock := h.rules.Lock(); lock != nil {
			e.broadcast(&wire.Message{Certificate: lock})
		}
		e.broadcast(&wire.Message{Vote: &wire.Vote{Vote: vote}})
	} else {
		e.sendToCollectors(vote)
		if statement.Kind == chain.KindPrepare {
			h.round.trace.Prepared = e.config.Clock.Now()
		}
	}
	e.collect(statement)
}

// attend sends a leader this validator's commit of the parent, for the attendance record.
func (e *Engine) attend(leader int) {
	if e.commit == nil || e.standing.behind {
		return
	}
	tally := e.tallyAt(e.commit.Height)
	if self := e.signer.Seat(tally.Set()); self >= 0 {
		if vote, signed := tally.Vote(e.commit.Statement, self); signed {
			e.sendTo(leader, &wire.Message{Vote: &wire.Vote{Vote: vote}})
		}
	}
}

func (e *Engine) onVote(l *link, m *wire.Vote) error {
	vote := &m.Vote
	if !vote.Kind.IsValid() || vote.Kind == chain.KindSkip && vote.Block != (chain.Hash{}) {
		return errors.New("a vote is of no known kind")
	}
	current, err := e.atHeight(l, vote.Height)
	tally := e.tallyAt(vote.Height)
	switch {
	case tally == nil:
		return err
	case !l.speaksFor(tally.Set(), int(vote.Signer)):
		return fmt.Errorf("a vote of validator %d came from another", vote.Signer)
	case current && vote.Round > e.height.round.Round+1:
		return errEarly
	}
	if m.Subscribe {
		e.subscribe(l, vote)
	}
	e.config.Work.VoteSignatures.Add(1)
	tally.Add(vote)
	if current {
		if round := &e.height.round; vote.Kind == chain.KindSkip && vote.Round >= round.Round && round.firstSkip == 0 {
			round.firstSkip = l.heardAt
		}
		e.collect(vote.Statement)
		// The vote counts at once, but its request for certificates must wait for its round.
		if m.Subscribe && vote.Round > e.height.round.Round {
			return errEarly
		}
	}
	return nil
}

// collect makes the certificate for a statement as soon as its votes allow.
func (e *Engine) collect(statement chain.Statement) {
	h := e.height
	if !h.rules.Needs(statement) {
		return
	}
	if certificate := h.tally.Certify(statement); certificate != nil {
		e.accept(certificate)
	}
}

func (e *Engine) onCertificate(l *link, certificate *chain.Certificate) error {
	if ok, err := e.atHeight(l, certificate.Height); !ok {
		return err
	}
	return e.checkAndAccept(certificate)
}

func (e *Engine) checkAndAccept(certificate *chain.Certificate) error {
	h := e.height
	if !h.rules.Needs(certificate.Statement) {
		return nil
	}
	if err := certificate.VerifyExcept(e.config.Genesis.Domain, h.set, e.countUnchecked(h.tally.Checked)); err != nil {
		return err
	}
	h.tally.AddCertificate(certificate)
	e.accept(certificate)
	return nil
}

// accept gives the rules a genuine certificate.
func (e *Engine) accept(certificate *chain.Certificate) {
	h := e.height
	// Where R1 or R2 holds, the node's former self never signed. So another process did.
	if self := h.rules.Self; self >= 0 && certificate.Has(self) && certificate.Position == h.round.Position &&
		!h.rules.Signed(certificate.Kind) && e.takesPart() && e.maySign() {
		e.sawTwin("a certificate holds a vote that this one did not cast")
	}
	if h.rules.Needs(certificate.Statement) && !e.standing.behind {
		e.publish(certificate)
	}
	if certificate.Position == h.round.Position && h.rules.Needs(certificate.Statement) {
		if certificate.Kind == chain.KindPrepare {
			h.round.trace.Locked = e.config.Clock.Now()
		} else {
			h.round.trace.Certified = e.config.Clock.Now()
		}
	}
	h.rules.OnCertificate(certificate, e.now())
	if h.rules.Position() != h.round.Position {
		e.enterRound()
	}
}
