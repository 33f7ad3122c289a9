package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"

	"harbor/app"
)

// A Watch shows what an application's code is doing, to a goroutine that holds nothing. No final block's
// outcome depends on it. A nil Watch watches nothing.
type Watch struct {
	// OnFault hears of each panic of a handler, a Check or a query, and of each failure of EveryBlock, on the
	// goroutine that ran it. A block may be run several times, or never become final.
	OnFault func(Handler, error)
	// Quarantine, if set, guards against the application's recursions. The ledger must then be alone in its process.
	Quarantine *Quarantine
	// Stage, if set, keeps most such transactions from reaching the process at all.
	Stage Stage

	// Each goroutine that makes calls has a slot. Any that finds none free goes unwatched.
	slots [slots]slot
}

const slots = 16

// A Handler names a piece of an application's code.
type Handler struct {
	part part
	kind *string
}

type part uint64

const (
	partApply part = iota
	partCheck
	partHints
	partEveryBlock
	partQuery
	partArrival
	parts
)

// IsEveryBlock reports whether the handler is the application's EveryBlock.
func (h Handler) IsEveryBlock() bool { return h.part == partEveryBlock }

// IsQuery reports whether the handler answers a query, which no block waits for.
func (h Handler) IsQuery() bool { return h.part == partQuery }

func (h Handler) String() string {
	if h.IsQuery() {
		return fmt.Sprintf("query %q", *h.kind)
	}
	if h.IsEveryBlock() {
		return "EveryBlock"
	}
	if h.part == partArrival {
		return "OnArrival or OnReturn"
	}
	name := [...]string{partApply: "handler", partCheck: "Check", partHints: "Touching function"}[h.part]
	if h.kind == nil {
		return "the " + name + " of an operation"
	}
	return fmt.Sprintf("the %s of operation %q", name, *h.kind)
}

type slot struct {
	taken atomic.Bool
	// call is a number that no other call in the slot has, which also gives its part. It is 0 in a free slot.
	call atomic.Uint64
	kind atomic.Pointer[string]
	// calls counts those made so far. It belongs to whoever has taken the slot.
	calls uint64
	// The rest of a cache line keeps goroutines from slowing each other.
	_ [32]byte
}

// Running returns the calls under way, each by a number of its own. One that is there for long is stuck.
func (w *Watch) Running() map[uint64]Handler {
	running := map[uint64]Handler{}
	for i := range w.slots {
		if number := w.slots[i].call.Load(); number != 0 {
			running[number*slots+uint64(i)] = Handler{part(number) % parts, w.slots[i].kind.Load()}
		}
	}
	return running
}

// Query runs the application's answer to a query, and returns its failure. Each read shows as a new call, since
// reads are metered: a query that still reads may be slow, but is not stuck.
func (w *Watch) Query(name string, state app.Reader, answer func(app.Reader) error) error {
	watched := w.take()
	defer watched.release()
	watched.begin(partQuery, &name)
	err := answer(notedReads{state, func() { watched.begin(partQuery, &name) }})
	watched.report(err)
	return err
}

// notedReads calls note after each read of a state.
type notedReads struct {
	state app.Reader
	note  func()
}

func (r notedReads) Get(key []byte) (value []byte, found bool) {
	value, found = r.state.Get(key)
	r.note()
	return value, found
}

func (r notedReads) Seek(prefix, from []byte) (key, value []byte, found bool) {
	key, value, found = r.state.Seek(prefix, from)
	r.note()
	return key, value, found
}

// watched is one goroutine's calls of an application's code, one after another. Each shows until the
// next begins, so that it costs one atomic write. So nothing that can wait may come between them.
type watched struct {
	Handler
	watch *Watch
	slot  *slot
}

func (w *Watch) take() watched {
	for i := 0; w != nil && i < len(w.slots); i++ {
		if w.slots[i].taken.CompareAndSwap(false, true) {
			return watched{watch: w, slot: &w.slots[i]}
		}
	}
	return watched{watch: w}
}

func (w *watched) begin(p part, kind *string) {
	sameKind := kind != nil && w.kind != nil && *kind == *w.kind
	if w.part, w.kind = p, kind; w.slot == nil {
		return
	}
	if !sameKind {
		w.slot.kind.Store(kind)
	}
	w.slot.calls++
	w.slot.call.Store(w.slot.calls*uint64(parts) + uint64(p))
}

// report takes the outcome of the call that began last.
func (w *watched) report(err error) {
	if err != nil && w.watch != nil && (w.IsEveryBlock() || errors.Is(err, app.ErrPanic)) {
		w.watch.OnFault(w.Handler, err)
	}
}

func (w *watched) release() {
	if w.slot != nil {
		w.slot.call.Store(0)
		w.slot.taken.Store(false)
	}
}
