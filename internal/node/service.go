package node

import (
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/node/server"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/state"
)

// service is the server.Node of a running node.
type service struct{ *Node }

func (s service) Genesis() *chain.Genesis   { return s.config.Genesis }
func (s service) Rules() ledger.Rules       { return s.rules }
func (s service) Blocks() *blockstore.Store { return s.engine.Blocks() }

func (s service) Head() (head *ledger.Head, next <-chan struct{}) {
	// In this order, a block that comes in between closes next, and cannot be missed.
	next = s.head.next()
	return s.newest.Load(), next
}

func (s service) Pin() (head *ledger.Head, version *state.Version, err error) {
	if err := s.handlers.stuck(); err != nil {
		return nil, nil, err
	}
	err = engine.ErrCatchingUp
	s.with(func(e *engine.Engine) {
		if e.CaughtUp() {
			head, version, err = e.Head(), e.Pin(), nil
		}
	})
	return head, version, err
}

func (s service) Status() (status server.Status) {
	if err := s.handlers.stuck(); err != nil {
		// The engine may never answer again.
		head := s.newest.Load()
		status.Height, status.Time, status.Stalled, status.Problem = head.Height, head.Time, true, err.Error()
		status.Peers = s.mesh.Stats().Links
	} else {
		s.with(func(e *engine.Engine) { status.Status = e.Status() })
	}
	s.judge(&status)
	return status
}

func (s service) Changed() <-chan struct{} { return s.head.next() }

func (s service) Submit(raw [][]byte) []engine.Admission {
	batch := engine.ParseBatch(s.config.Genesis.Network, raw)
	s.verifying.Lock()
	s.with(func(e *engine.Engine) { e.Screen(batch) })
	batch.Verify()
	s.verifying.Unlock()
	s.with(func(e *engine.Engine) { e.Admit(batch) })
	s.metrics.admitted(batch.Admissions)
	return batch.Admissions
}

func (s service) Pending(id chain.TxID) (pending bool) {
	s.with(func(e *engine.Engine) { pending = e.Pending(id) })
	return pending
}

func (s service) Deliver(delivery *chain.Delivery) (err error) {
	s.verifying.Lock()
	defer s.verifying.Unlock()
	s.with(func(e *engine.Engine) { err = e.Deliver(delivery) })
	return err
}

func (s service) Evidence() (evidence []*chain.Evidence) {
	s.with(func(e *engine.Engine) { evidence = e.Evidence() })
	return evidence
}

func (s service) Turn() (wanted bool, changed <-chan struct{}) {
	s.with(func(e *engine.Engine) { wanted, changed = e.Turn(), s.turn.next() })
	return wanted, changed
}

// Service returns the node as its API sees it.
func (n *Node) Service() server.Node { return service{n} }
