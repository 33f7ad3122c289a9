package app

import (
	"math"

	"harbor/chain"
)

// A Run is the changes and the events of one block. It is for programs that run applications;
// an application never sees it.
type Run struct {
	store  Store
	events []chain.Event
	meter  meter
	// removalWork is what is left of the budget that WithRemovalBudget gives.
	removalWork uint64
	// undo lists the writes of the Try calls under way. Their keys and old values are in saved.
	undo  []write
	saved []byte
	depth int
	value []byte
	hints *Hints
	// growth is the change in the size of the state.
	growth      int64
	application *Application
	// hasCredits is false only while no account has fee credit.
	hasCredits bool
	// hasRekeyed is false only while every key controls its own account.
	hasRekeyed bool
	// hasBans is false only if no issuer has ever frozen or paused anything here.
	hasBans bool
	// unmetered, currency and hasIssuer are set by books.
	unmetered *View
	currency  chain.Asset
	hasIssuer bool
	uses      *CollectionUses
}

type write struct {
	start, keyEnd, valueEnd int
	existed                 bool
}

// NewRun starts a run over store.
func NewRun(store Store) *Run {
	return &Run{store: store, meter: meter{left: math.MaxUint64}, application: new(Application)}
}

// Context returns a context that is confined to one namespace.
func (r *Run) Context(namespace string, moment Moment) *Context {
	view := View{Moment: moment, reader: r.store, namespace: namespace, meter: &r.meter, scratch: make([]byte, 0, MaxKeyBytes), uses: r.uses}
	return &Context{View: view, run: r}
}

// TakeEvents returns the events since the last call. They are valid until the next event.
func (r *Run) TakeEvents() []chain.Event {
	events := r.events
	r.events = events[:0]
	return events
}

// Try calls do with a budget of work, and returns the work done. If do fails or panics, its
// writes and its events are undone.
func (r *Run) Try(budget uint64, do func() error) (work uint64, err error) {
	outer, writes, saved, events := r.meter, len(r.undo), len(r.saved), len(r.events)
	growth := r.growth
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
		r.meter = meter{outer.left - work, outer.overrun, outer.read}
		if err != nil {
			r.revert(writes)
			r.events, r.growth = r.events[:events], growth
		}
		if err != nil || r.depth == 0 {
			r.undo, r.saved = r.undo[:writes], r.saved[:saved]
		}
	}()
	defer recoverInto(&err)
	return 0, do()
}

// WithRemovalBudget gives the Try calls in do a second budget, which pays only for removing values, and returns what
// they spent of it. Handlers that were written when removal was free thus keep the whole of their own.
func (r *Run) WithRemovalBudget(do func()) (work uint64) {
	const budget = 8 << 20 / bytesPerWork
	outer := r.removalWork
	defer func() { r.removalWork = outer }()
	r.removalWork = budget
	do()
	return budget - r.removalWork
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
