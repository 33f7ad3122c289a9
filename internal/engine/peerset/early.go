package peerset

import (
	"errors"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// ErrEarly means that a message is for a position that the node has not reached yet.
var ErrEarly = errors.New("the message is early")

// EarlyHeights is how far ahead messages are held. A node that fetches blocks trails by a round trip, which may
// be several of them, and gets back to voting only through the messages that came meanwhile.
const EarlyHeights = 8

// An Early message is for a position that the node has not reached. It waits with its peer.
type Early struct {
	Message *wire.Message
	Size    int
	Arrived chain.Time
}

// A peer may always have this much waiting, and more while all together hold little. What is
// dropped is asked for again.
const (
	earlyMessages    = 128
	earlyPeerBytes   = 256 << 10
	earlySharedBytes = chain.MaxBodyBytes * 3 / 2
)

// Hold keeps an early message, if there is room. Only members share the larger room.
func (s *Set) Hold(p *Peer, m Early) {
	if len(p.early) < earlyMessages*int(EarlyHeights+s.QuickBlocks)/EarlyHeights &&
		(p.earlyBytes+m.Size <= earlyPeerBytes || p.Seat >= 0 && s.earlyBytes+m.Size <= earlySharedBytes) {
		p.early = append(p.early, m)
		p.earlyBytes += m.Size
		s.earlyBytes += m.Size
	}
}

// HoldsEarly reports whether any message waits.
func (s *Set) HoldsEarly() bool { return s.earlyBytes > 0 }

// TakeEarly returns a peer's early messages, and forgets them.
func (s *Set) TakeEarly(p *Peer) []Early {
	held := p.early
	s.earlyBytes -= p.earlyBytes
	p.early, p.earlyBytes = nil, 0
	return held
}
