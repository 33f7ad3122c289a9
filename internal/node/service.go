package node

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/standing"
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
	if err := s.checkNotPastEnd(); err != nil {
		return nil, nil, err
	}
	if !s.isReadable() {
		return nil, nil, engine.ErrCatchingUp
	}
	head, version = s.engine.PinHead()
	return head, version, nil
}

func (s service) PinLast() (*ledger.Head, *state.Version) { return s.engine.PinHead() }

func (s service) Status() (status server.Status) {
	s.awaitReadable(standing.Glance)
	s.closeLedger()
	s.with(func(e *engine.Engine) { status.Status, status.Closings = e.Status(), e.Closings() })
	if s.isRetired() {
		status.CaughtUp, status.NetworkHeight = s.isReadable(), max(status.NetworkHeight, s.claimedBefore.Load())
		status.Halted = status.CaughtUp && time.Now().After(s.newest.Load().LeaseEnd.Std())
		status.Stalled = status.Stalled && !status.Halted
	}
	if err := s.handlers.stuck(); err != nil {
		status.CaughtUp, status.Stalled, status.Problem = false, true, err.Error()
	}
	if lack := s.lineage.modules.problem.Load(); lack != nil {
		status.Problem = (*lack).Error()
	}
	s.judge(&status)
	if status.Problem == "" && (!status.CaughtUp || status.Stalled) {
		status.Problem = mismatchProblem(s.newest.Load().NextSigners, s.mesh.Mismatches(), status.Peers)
	}
	if err := s.handlers.stuckQuery(); err != nil && status.Problem == "" {
		status.Problem = err.Error()
	}
	return status
}

func (s service) CaughtUp() bool {
	s.awaitReadable(standing.Glance)
	return s.handlers.stuck() == nil && s.isReadable()
}

func (s service) Changed() <-chan struct{} { return s.caughtUp.next() }

func (s service) Pending(id chain.TxID) bool { return s.engine.Pending(id) }

func (s service) Deliver(delivery *chain.Delivery) error {
	s.awaitCurrent(standing.Glance)
	s.delivering.Lock()
	defer s.delivering.Unlock()
	outcome := make(chan error, 1)
	s.with(func(e *engine.Engine) { e.Deliver(delivery, func(err error) { outcome <- err }) })
	select {
	case err := <-outcome:
		return err
	case <-s.done:
		return engine.ErrCatchingUp
	}
}

func (s service) Evidence() []*chain.Evidence { return s.evidence() }

func (s service) Turn() (wanted bool, changed <-chan struct{}) {
	s.with(func(e *engine.Engine) { wanted, changed = e.Turn(), s.turn.next() })
	return wanted, changed
}

// Service returns the node as its API sees it.
func (n *Node) Service() server.Node { return service{n} }
