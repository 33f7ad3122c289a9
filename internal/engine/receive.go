package engine

import (
	"errors"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// errEarly means that a message is for a position that the node has not reached yet.
var errEarly = errors.New("the message is early")

// An early message waits with its link until the position moves.
type early struct {
	message *wire.Message
	size    int
	arrived chain.Time
}

// A link may always have this much waiting, and more while all together hold little. What is
// dropped is asked for again.
const (
	earlyMessages    = 64
	earlyLinkBytes   = 256 << 10
	earlySharedBytes = 32 << 20
)

// Receive takes a peer's message. An error means that no honest peer would have sent it.
func (e *Engine) Receive(id peer.ID, raw []byte) error {
	l := e.links.byID[id]
	if e.stopped() || l == nil {
		return nil
	}
	message, err := wire.Decode(raw)
	if err != nil {
		return err
	}
	l.heardAt, l.quietSince = e.now(), 0
	err = e.handle(l, early{message, len(raw), e.config.Clock.Now()})
	e.advance()
	return err
}

func (e *Engine) handle(l *link, in early) error {
	err := e.dispatch(l, in.message, in.arrived)
	if !errors.Is(err, errEarly) {
		return err
	}
	if len(l.early) < earlyMessages &&
		(l.earlyBytes+in.size <= earlyLinkBytes || e.links.earlyBytes+in.size <= earlySharedBytes) {
		l.early = append(l.early, in)
		l.earlyBytes += in.size
		e.links.earlyBytes += in.size
	}
	return nil
}

func (e *Engine) dispatch(l *link, m *wire.Message, arrived chain.Time) error {
	switch {
	case (m.Vote != nil || m.Certificate != nil || m.Proposal != nil || m.Parcel != nil) && e.sync.Doubts(e.Head()):
	case m.Shard != nil:
		return e.onShard(l, m.Shard)
	case m.Vote != nil:
		return e.onVote(l, m.Vote)
	case m.Certificate != nil:
		return e.onCertificate(l, m.Certificate)
	case m.Forward != nil:
		return e.onForward(l, m.Forward)
	case m.Proposal != nil:
		return e.onProposal(l, m.Proposal, arrived)
	case m.Parcel != nil:
		return e.onParcel(l, m.Parcel)
	case m.Status != nil:
		e.onStatus(l, m.Status)
	case m.WantShards != nil:
		e.onWantShards(l, m.WantShards)
	case m.WantCandidate != nil:
		e.onWantCandidate(l, m.WantCandidate)
	case m.Candidate != nil:
		return e.onCandidate(m.Candidate)
	default:
		// A peer that has dropped a snapshot holds a newer one, which only its status names.
		if m.Chunk != nil && len(m.Chunk.Data) == 0 {
			e.sendStatus(l, true)
		}
		return e.sync.Receive(l.id, m, e.now())
	}
	return nil
}

// atHeight reports whether a message is for the current height. One for the next is early, and any
// later one shows that its sender has blocks that this node lacks.
func (e *Engine) atHeight(l *link, number uint64) (bool, error) {
	current := e.height.rules.Number
	if number > current && number > l.claimed {
		l.claimed = number
		e.sync.Holds(l.id, number-1)
		e.weighClaims()
	}
	if number == current+1 {
		return false, errEarly
	}
	return number == current, nil
}

// atPosition is atHeight for the current round.
func (e *Engine) atPosition(l *link, position chain.Position) (bool, error) {
	if ok, err := e.atHeight(l, position.Height); !ok {
		return false, err
	}
	if position.Round > e.height.round.Round {
		return false, errEarly
	}
	return position.Round == e.height.round.Round, nil
}

// replayEarly handles the held messages again after a move, and reports whether there were any.
func (e *Engine) replayEarly() (replayed bool) {
	if !e.links.earlyDue {
		return false
	}
	e.links.earlyDue = false
	for _, l := range e.links.all {
		for _, in := range e.links.takeEarly(l) {
			replayed = true
			if err := e.handle(l, in); err != nil {
				e.config.Network.Drop(l.id)
				break
			}
		}
	}
	return replayed
}

func (ls *links) takeEarly(l *link) []early {
	held := l.early
	ls.earlyBytes -= l.earlyBytes
	l.early, l.earlyBytes = nil, 0
	return held
}
