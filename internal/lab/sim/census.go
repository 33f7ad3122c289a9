package sim

import (
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// A chatter is a kind of message that a delay can cause.
type chatter int

const (
	skipsSent chatter = iota
	certificatesSent
	statusesSent
	echoesSent
	seeksSent
	carriedSent
	chatters
)

// A census counts what one node has sent in each second of a run.
type census [][chatters]int

func (c *census) count(m *wire.Message, linkedAt, now time.Duration) {
	var kind chatter
	switch {
	case now < linkedAt+time.Second:
		// Each new link costs a few messages, as it costs a handshake.
		return
	case m.Vote != nil && m.Vote.Vote.Kind == chain.KindSkip:
		kind = skipsSent
	case m.Certificate != nil || m.Skips != nil:
		kind = certificatesSent
	case m.Status != nil || m.Spare != nil:
		kind = statusesSent
	case m.Echo != nil:
		kind = echoesSent
	case m.Seek != nil:
		kind = seeksSent
	case m.Brought != nil || m.Ride != nil:
		kind = carriedSent
	default:
		return
	}
	second := int(now / time.Second)
	*c = append(*c, make(census, max(second+1-len(*c), 0))...)
	(*c)[second][kind]++
}
