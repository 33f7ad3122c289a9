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

// An entrance is the way of clients' transactions into the pool. Calls that come together share one batch of signatures,
// one hold on the engine and one write to the file of accepted transactions.
//
// The API has given the calls their turns, and bounds them.
type entrance struct {
	screening, verifying halfOfCores
	groups               *gather.Gatherer[*submission]
}

// A submission is one call's transactions.
type submission struct {
	raw    [][]byte
	settle func(saved bool)
	// batch is nil until they are screened, and stays so if the state cannot be read.
	batch *engine.Batch
}

// fewToScreen is the most fresh transactions that a call leaves to its group to screen. More are worth a core of their own.
const fewToScreen = 8

func (n *Node) openEntrance() {
	n.entrance = entrance{newHalfOfCores(), newHalfOfCores(), gather.New(verify.FullBatch, n.admit)}
}

func (s service) Submit(raw [][]byte, backlog bool, settle func(saved bool)) []engine.Admission {
	// Also on a retired ledger: to refuse a transaction as halted, the node must be sure that no block holds it.
	if !s.hasEndedBy(s.newest.Load().Height) {
		s.awaitPeers(standing.Glance)
	}
	own := &submission{raw: raw, settle: settle}
	if len(raw) <= fewToScreen && !backlog {
		s.entrance.groups.Do(own, len(raw))
	} else if s.screen(func() { own.batch = s.engine.Screen(raw, backlog) }) {
		s.entrance.groups.Do(own, own.batch.Cost())
	}
	if own.batch == nil {
		stopping := &engine.Refusal{Code: engine.RefusedCatchingUp, Detail: "this node cannot read its state from its disk; try another"}
		return slices.Repeat([]engine.Admission{{Err: stopping}}, len(raw))
	}
	s.forgetRefused(own.batch.Admissions)
	s.metrics.admitted(own.batch.Admissions)
	return own.batch.Admissions
}

// screen reports whether the state could be read.
func (n *Node) screen(work func()) (isRead bool) {
	n.entrance.screening.do(func() { isRead = state.Caught(work) == nil })
	return isRead
}

func (n *Node) admit(group []*submission, yield func()) {
	n.screenTheFew(group)
	batches := make([]*engine.Batch, 0, len(group))
	for _, s := range group {
		if s.batch != nil {
			s.batch.Settle, batches = s.settle, append(batches, s.batch)
		}
	}
	n.entrance.verifying.do(func() { n.engine.Verify(batches...) })
	n.with(func(e *engine.Engine) { e.Admit(batches...) })
	yield()
	n.keepAccepted(batches)
}

func (n *Node) screenTheFew(group []*submission) {
	few := slices.DeleteFunc(slices.Clone(group), func(s *submission) bool { return s.batch != nil })
	if len(few) == 0 {
		return
	}
	requests := make([][][]byte, len(few))
	for i, s := range few {
		requests[i] = s.raw
	}
	n.screen(func() {
		for i, batch := range n.engine.ScreenAll(requests) {
			few[i].batch = batch
		}
	})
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
