package app

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// A Context is what a handler may do: read and change its state, move funds and emit events.
type Context struct {
	View
	// Sender is who signed the transaction. It is zero outside one.
	Sender chain.Address
	run    *Run
	waived bool
}

// WaiveVital holds this transaction to the state's limit and price, though its operations are Vital.
// An operation calls it for a use that could be repeated without end.
func (c *Context) WaiveVital() {
	if guest.IsInside {
		guest.Ask(abi.WaiveVital, abi.Order{})
	}
	c.waived = true
}

// HasWaivedVital reports whether this transaction has called WaiveVital.
func (c *Context) HasWaivedVital() bool {
	if guest.IsInside {
		return guest.Is(abi.HasWaivedVital, abi.Order{})
	}
	return c.waived
}

// write sets key to value, or deletes it if value is nil.
func (c *Context) write(key, value []byte) {
	if guest.IsInside {
		askToWrite(key, value)
		return
	}
	if len(key) > MaxKeyBytes || len(value) > MaxValueBytes {
		panic(ErrTooMuchWork.Because("a key is over %d bytes or a value over %d", MaxKeyBytes, MaxValueBytes))
	}
	c.scratch = key[:0]
	c.spendOnChange(len(value))
	r := c.run
	w := write{start: len(r.saved), keyEnd: len(r.saved) + len(key)}
	var growth int64
	if value == nil {
		r.saved, w.existed = r.store.Delete(key, append(r.saved, key...))
	} else {
		r.saved, w.existed = r.store.Set(key, value, append(r.saved, key...))
		growth = EntrySize(len(key), len(value))
	}
	if w.existed {
		growth -= EntrySize(len(key), len(r.saved)-w.keyEnd)
	}
	if growth != 0 && isCounted(&c.Moment, key) {
		r.growth += growth
	}
	if w.valueEnd = len(r.saved); r.depth > 0 {
		r.undo = append(r.undo, w)
	} else {
		r.saved = r.saved[:0]
	}
	// This may panic, so the undo comes first.
	if removed := w.valueEnd - w.keyEnd - len(value); removed >= bytesPerWork && c.Rules >= chain.GuardedRules {
		c.spendOnRemoval(removed)
	}
}

// mostRemovalWork lets a transaction delete the largest value.
const mostRemovalWork = TxWork / 2

// spendOnRemoval pays for the bytes that a write has taken out of the state, which are copied for the undo. A handler
// that has read them has paid already.
func (c *Context) spendOnRemoval(size int) {
	paid := min(size, c.meter.read)
	c.meter.read -= paid
	work := uint64(min((size-paid)/bytesPerWork, mostRemovalWork))
	covered := min(work, c.run.removalWork)
	c.run.removalWork -= covered
	c.charge(work - covered)
}

var (
	assetEvents  = []string{chain.EventAssetMoved, chain.EventSent, chain.EventArrived, chain.EventReturned}
	issuerEvents = []string{chain.DecreeFreeze, chain.DecreeUnfreeze, chain.DecreePause, chain.DecreeResume, chain.DecreeAllow, chain.DecreeForbid}
)

// Emit records an event in the receipt. Transfer and Burn emit their own, and their kinds are
// reserved so that those events always mean that a balance changed.
func (c *Context) Emit(event chain.Event) {
	if err := c.CheckEvent(event); err != nil {
		panic(err.Error())
	}
	c.emit(event)
}

// CheckEvent returns why Emit would fail the transaction, if it would.
func (c *Context) CheckEvent(event chain.Event) error {
	switch {
	case event.Kind == chain.EventTransfer || event.Kind == chain.EventFee || event.Kind == chain.EventBurn,
		c.Rules >= AssetRules && slices.Contains(assetEvents, event.Kind),
		c.Rules >= chain.FairRules && (event.Kind == chain.EventMemo || event.Kind == chain.EventSponsored),
		c.Rules >= chain.StrictRules && event.Kind == chain.EventHasMemo,
		c.Rules >= chain.ProvenRules && (slices.Contains(issuerEvents, event.Kind) || slices.Contains(keyEvents, event.Kind)):
		return fmt.Errorf("events of kind %q are the ledger's own", event.Kind)
	case len(event.Kind) == 0 || len(event.Kind) > 32 || len(event.Subject) > 128 || event.Amount > chain.MaxAmount:
		return errors.New("an event needs a kind of 1 to 32 bytes, a subject of at most 128 and an amount below 2^53")
	case !utf8.ValidString(event.Kind) || !utf8.ValidString(event.Subject):
		return errors.New("an event's text must be UTF-8")
	}
	return nil
}

func (c *Context) emit(event chain.Event) {
	if guest.IsInside {
		guest.Call(abi.Emit, abi.Bytes(&abi.Order{From: event.From, To: event.To, Amount: event.Amount}), []byte(event.Kind), []byte(event.Subject))
		return
	}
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
