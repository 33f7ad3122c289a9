package peer

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestStrangersAreHeardOneAtATimeAndHoldUpNoKnownPeer(t *testing.T) {
	hub, known, strangers := newNode(t), newNode(t), []*node{newFollower(t), newFollower(t), newFollower(t)}
	hub.Know([]chain.PublicKey{known.key})
	var inHandler atomic.Int32
	release := make(chan struct{})
	hub.locked(func() {
		hub.onHear = func(message []byte) {
			if string(message) == "costly" {
				inHandler.Add(1)
				<-release
			}
		}
	})
	for _, n := range append(strangers, known) {
		n.want(hub)
		awaitLink(n, hub)
	}
	for _, stranger := range strangers {
		stranger.Send(hub.ID(), []byte("costly"))
	}
	hub.awaitMessages(1)
	known.Send(hub.ID(), []byte("vote"))
	hub.awaitMessages(2)
	time.Sleep(100 * time.Millisecond)
	together := inHandler.Load()
	close(release)
	require.LessOrEqual(t, together, int32(1))
	hub.awaitMessages(4)
}
