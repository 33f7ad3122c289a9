package peerset

import (
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// An echo's number is when it was sent, so that any number of them can be on their way.
func echoNumber(uptime time.Duration) uint32 { return uint32(uptime.Milliseconds()) }

// Echo returns a question whose answer shows how old the peer's messages are. An older program knows none, but
// it repeats the number of a piece that it is asked for, of a snapshot that cannot exist.
func (p *Peer) Echo(now time.Duration) *wire.Message {
	if p.EchoAskedAt = now; p.Rules < chain.StrictRules {
		return &wire.Message{WantChunk: &wire.WantChunk{Piece: echoNumber(now)}}
	}
	return &wire.Message{Echo: &wire.Echo{Number: echoNumber(now)}}
}

// sentAt lets no number pass for later than the last question.
func (p *Peer) sentAt(number uint32) time.Duration {
	return p.EchoAskedAt - time.Duration(echoNumber(p.EchoAskedAt)-number)*time.Millisecond
}

// OnEcho takes the number in an answer.
func (p *Peer) OnEcho(number uint32) { p.FreshAsOf = max(p.FreshAsOf, p.sentAt(number)) }

// OnOlderEcho takes the number that an older program has repeated, and reports whether that is news. It says nothing
// of where the peer stands. But it came in the bulk lane, which overtakes nothing, so any status that follows is newer.
func (p *Peer) OnOlderEcho(number uint32) (isNews bool) {
	before := p.linkAsOf
	p.linkAsOf = max(before, p.sentAt(number))
	return p.linkAsOf > before
}

// Vouch takes a status that may stand for the answer to an echo.
func (p *Peer) Vouch() { p.FreshAsOf = max(p.FreshAsOf, p.linkAsOf) }

// OwesEcho reports whether the last one that the peer was sent has not come back.
func (p *Peer) OwesEcho() bool { return p.FreshAsOf < p.EchoAskedAt }

// IgnoresEcho reports whether the peer has been silent since it was last sent one.
func (p *Peer) IgnoresEcho() bool { return p.OwesEcho() && p.HeardAt <= p.EchoAskedAt }
