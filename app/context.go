package app

import (
	"fmt"
	"math"
	"unicode/utf8"

	"harbor/chain"
)

// A Context is what a handler may do: read and change its state, move funds and emit events.
type Context struct {
	View
	// Sender is who signed the transaction. It is zero outside one.
	Sender chain.Address
	run    *Run
}

// A Run is the changes and the events of one block. It is for programs that run applications;
// an application never sees it.
type Run struct {
	store  Store
	events []chain.Event
	meter  meter
	// undo lists the writes of the Try calls under way. Their keys and old values are in saved.
	undo  []write
	saved []byte
	depth int
	value []byte
}

type write struct {
	start, keyEnd, valueEnd int
	existed                 bool
}

// NewRun starts a run over store.
func NewRun(store Store) *Run { return &Run{store: store, meter: meter{left: math.MaxUint64}} }

// Context returns a context that is confined to one namespace.
func (r *Run) Context(namespace string, moment Moment) *Context {
	view := View{Moment: moment, reader: r.store, namespace: namespace, meter: &r.meter, scratch: make([]byte, 0, MaxKeyBytes)}
	return &Context{View: view, run: r}
}

// TakeEvents returns the events since the last call.
func (r *Run) TakeEvents() []chain.Event {
	events := r.events
	r.events = nil
	return events
}

// Try calls do with a budget of work, and returns the work done. If do fails or panics, its
// writes and its events are undone.
func (r *Run) Try(budget uint64, do func() error) (work uint64, err error) {
	outer, writes, saved, events := r.meter, len(r.undo), len(r.saved), len(r.events)
	budget = min(budget, outer.left)
	r.meter = meter{left: budget}
	r.depth++
	defer func() {
		r.depth--
		if err == nil && r.meter.overrun {
			// The overrun may have cut a transfer in half.
			err = errOverrun
		}
		work = budget - r.meter.left
		r.meter = meter{outer.left - work, outer.overrun}
		if err != nil {
			r.revert(writes)
			r.events = r.events[:events]
		}
		if err != nil || r.depth == 0 {
			r.undo, r.saved = r.undo[:writes], r.saved[:saved]
		}
	}()
	defer recoverInto(&err)
	return 0, do()
}

func (r *Run) revert(keep int) {
	for i := len(r.undo) - 1; i >= keep; i-- {
		w := r.undo[i]
		if key := r.saved[w.start:w.keyEnd]; w.existed {
			r.store.Set(key, r.saved[w.keyEnd:w.valueEnd], nil)
		} else {
			r.store.Delete(key, nil)
		}
	}
}

// write sets key to value, or deletes it if value is nil.
func (c *Context) write(key, value []byte) {
	if len(key) > MaxKeyBytes || len(value) > MaxValueBytes {
		panic(ErrTooMuchWork.Because("a key is over %d bytes or a value over %d", MaxKeyBytes, MaxValueBytes))
	}
	c.scratch = key[:0]
	c.spendOnChange(len(value))
	r := c.run
	w := write{start: len(r.saved), keyEnd: len(r.saved) + len(key)}
	if value == nil {
		r.saved, w.existed = r.store.Delete(key, append(r.saved, key...))
	} else {
		r.saved, w.existed = r.store.Set(key, value, append(r.saved, key...))
	}
	if w.valueEnd = len(r.saved); r.depth > 0 {
		r.undo = append(r.undo, w)
	} else {
		r.saved = r.saved[:0]
	}
}

// Emit records an event in the receipt. Transfer and Burn emit their own, and their kinds are
// reserved so that those events always mean that a balance changed.
func (c *Context) Emit(event chain.Event) {
	switch {
	case event.Kind == chain.EventTransfer || event.Kind == chain.EventFee || event.Kind == chain.EventBurn:
		panic(fmt.Sprintf("events of kind %q are the ledger's own", event.Kind))
	case len(event.Kind) == 0 || len(event.Kind) > 32 || len(event.Subject) > 128 || event.Amount > chain.MaxAmount:
		panic("an event needs a kind of 1 to 32 bytes, a subject of at most 128 and an amount below 2^53")
	case !utf8.ValidString(event.Kind) || !utf8.ValidString(event.Subject):
		panic("an event's text must be UTF-8")
	}
	c.emit(event)
}

func (c *Context) emit(event chain.Event) {
	c.spendOnChange(0)
	c.run.events = append(c.run.events, event)
}

// spendOnChange also stops a handler that has put a View of its own making in its Context, which
// would give it any namespace and no limit on work.
func (c *Context) spendOnChange(size int) {
	if c.meter != &c.run.meter {
		panic("the context's View was replaced")
	}
	c.spend(size)
}
