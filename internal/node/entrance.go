package node

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/semaphore"

	"harbor/internal/engine"
	"harbor/internal/engine/standing"
	"harbor/internal/engine/verify"
	"harbor/internal/node/gather"
	"harbor/internal/storage/state"
)

// An entrance is the way of clients' transactions into the pool. Each call screens its own. Those that come together
// then share one batch of signatures, one hold on the engine and one write to the file of accepted transactions.
//
// The API has given the calls their turns, and bounds them. Here they keep their order.
type entrance struct {
	screening, verifying halfOfCores
	batches              *gather.Gatherer[*engine.Batch]
}

func (n *Node) openEntrance() {
	n.entrance = entrance{newHalfOfCores(), newHalfOfCores(), gather.New(verify.FullBatch, n.admit)}
}

func (s service) Submit(raw [][]byte, backlog bool, settle func(saved bool)) []engine.Admission {
	// Also on a retired ledger: to refuse a transaction as halted, the node must be sure that no block holds it.
	if !s.hasEndedBy(s.newest.Load().Height) {
		s.awaitPeers(standing.Glance)
	}
	var batch *engine.Batch
	var unread error
	s.entrance.screening.do(func() { unread = state.Caught(func() { batch = s.engine.Screen(raw, backlog) }) })
	if unread != nil {
		stopping := &engine.Refusal{Code: engine.RefusedCatchingUp, Detail: "this node cannot read its state from its disk; try another"}
		return slices.Repeat([]engine.Admission{{Err: stopping}}, len(raw))
	}
	batch.Settle = settle
	s.entrance.batches.Do(batch, batch.Cost())
	s.noteAccepted(batch.Admissions)
	s.metrics.admitted(batch.Admissions)
	return batch.Admissions
}

func (n *Node) admit(batches []*engine.Batch, _ func()) {
	n.entrance.verifying.do(func() { n.engine.Verify(batches...) })
	n.with(func(e *engine.Engine) { e.Admit(batches...) })
}

// halfOfCores runs jobs in their order, on half of the threads that the process has just then, so that a flood leaves consensus its share.
type halfOfCores struct{ *semaphore.Weighted }

// wholeHalf is divided among the jobs that may run at once.
const wholeHalf = 1 << 20

func newHalfOfCores() halfOfCores { return halfOfCores{semaphore.NewWeighted(wholeHalf)} }

func (h halfOfCores) do(work func()) {
	part := int64(wholeHalf / max(runtime.GOMAXPROCS(0)/2, 1))
	_ = h.Acquire(context.Background(), part) // That context never ends.
	defer h.Release(part)
	work()
}
