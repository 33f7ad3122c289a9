package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"

	"harbor/app"
)

// A Watch shows what an application's code is doing, to a goroutine that holds nothing. No block
// depends on it. A nil Watch watches nothing.
type Watch struct {
	// OnFault hears of each panic of a handler or a Check, and of each failure of EveryBlock, on the
	// goroutine that ran it. A block may be run several times, or never become final.
	OnFault func(Handler, error)

	calls atomic.Uint64
	// Each call under way has a slot. Any that finds none free goes unwatched.
	slots [16]slot
}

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
	parts
)

// IsEveryBlock reports whether the handler is the application's EveryBlock.
func (h Handler) IsEveryBlock() bool { return h.part == partEveryBlock }

func (h Handler) String() string {
	if h.IsEveryBlock() {
		return "EveryBlock"
	}
	name := [...]string{partApply: "handler", partCheck: "Check", partHints: "Touching function"}[h.part]
	if h.kind == nil {
		return "the " + name + " of an operation"
	}
	return fmt.Sprintf("the %s of operation %q", name, *h.kind)
}

type slot struct {
	// call is a number that no other call has, which also gives its part. It is 0 in a free slot.
	call atomic.Uint64
	kind atomic.Pointer[string]
}

// Running returns the calls under way, each by a number of its own. One that is there for long is stuck.
func (w *Watch) Running() map[uint64]Handler {
	running := map[uint64]Handler{}
	for i := range w.slots {
		if number := w.slots[i].call.Load(); number != 0 {
			running[number] = Handler{part(number) % parts, w.slots[i].kind.Load()}
		}
	}
	return running
}

// A call is one run of an application's code. Its panic is recovered before end, so none is deferred.
type call struct {
	Handler
	watch *Watch
	slot  *slot
}

func (w *Watch) begin(p part, kind *string) call {
	c := call{Handler: Handler{part: p}, watch: w}
	if w != nil {
		number := w.calls.Add(uint64(parts)) + uint64(p)
		for i := 0; i < len(w.slots) && c.slot == nil; i++ {
			if w.slots[i].call.CompareAndSwap(0, number) {
				c.slot = &w.slots[i]
			}
		}
	}
	c.moveTo(kind)
	return c
}

// moveTo names the operation that the call has come to.
func (c *call) moveTo(kind *string) {
	if c.kind = kind; c.slot != nil {
		c.slot.kind.Store(kind)
	}
}

func (c *call) end(err error) {
	if c.slot != nil {
		c.slot.call.Store(0)
	}
	if err != nil && c.watch != nil && (c.IsEveryBlock() || errors.Is(err, app.ErrPanic)) {
		c.watch.OnFault(c.Handler, err)
	}
}
