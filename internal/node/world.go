package node

import (
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/p2p/peer"
)

// clock is the real engine.Clock.
type clock struct{ *Node }

func (clock) Now() chain.Time               { return chain.TimeOf(time.Now()) }
func (c clock) Uptime() time.Duration       { return c.uptime() }
func (c clock) Awake() time.Duration        { return time.Since(c.started) }
func (c clock) WakeAt(uptime time.Duration) { c.timer.Reset(uptime - c.Uptime()) }

// lateMesh is an engine.Network whose mesh is filled in between the engine's Open and its Start.
type lateMesh struct{ *peer.Mesh }

// handler passes a mesh's events to the engine.
type handler struct{ *Node }

func (h handler) Linked(id peer.ID, keys []chain.PublicKey) {
	if h.maySpeak() {
		h.with(func(e *engine.Engine) { e.Linked(id, keys) })
	}
}

func (h handler) Unlinked(id peer.ID) { h.with(func(e *engine.Engine) { e.Unlinked(id) }) }

func (h handler) Receive(id peer.ID, message []byte) (err error) {
	h.with(func(e *engine.Engine) { err = e.Receive(id, message) })
	return err
}

// A signal wakes everyone who waits for the next change of something.
type signal struct {
	mutex   sync.Mutex
	changed chan struct{}
}

func (s *signal) next() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *signal) raise() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}
