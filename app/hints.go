package app

import (
	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// maxHintWork bounds the reads and the hints of one transaction. Those past it are dropped.
const maxHintWork = 32

// Hints collects the entries that transactions are about to touch, so that a node can fetch many
// from memory at once. A hint that is wrong or missing costs time, and changes no result.
type Hints struct {
	// View is the state some transactions earlier. A read waits for memory as any other does, so
	// read only what many transactions share.
	View
	// Sender is who signed the transaction. Its balance needs no hint.
	Sender chain.Address

	keys  [][]byte
	space []byte
}

// NewHints is for programs that run applications.
func NewHints(reader Reader, moment Moment) *Hints {
	h := &Hints{View: *NewView(reader, Namespace, moment)}
	h.scratch = make([]byte, 0, MaxKeyBytes)
	return h
}

// Account names an account whose balance the operation touches.
func (h *Hints) Account(account chain.Address) {
	if guest.IsInside {
		guest.Ask(abi.HintAccount, abi.Order{From: account})
		return
	}
	h.add(h.balanceKey(account))
}

// Hint names an entry that the operation reads, sets or deletes.
func (m Map[K, V]) Hint(h *Hints, key K) { h.add(m.key(&h.View, &key)) }

func (h *Hints) add(key []byte) {
	if guest.IsInside {
		guest.Call(abi.HintEntry, key, nil, nil)
		return
	}
	h.Spend(1)
	start := len(h.space)
	h.space = append(h.space, key...)
	h.keys = append(h.keys, h.space[start:])
}

// Prefetch fetches together the entries that name hints at. It is for code that goes through many
// entries by itself, as an EveryBlock may. It is not charged, and changes no result.
func (c *Context) Prefetch(name func(*Hints)) {
	store, prefetches := c.reader.(interface{ Prefetch(keys [][]byte) })
	if !prefetches {
		return
	}
	if c.run.hints == nil {
		c.run.hints = NewHints(c.reader, c.Moment)
	}
	h := c.run.hints
	h.Moment, h.namespace = c.Moment, c.namespace
	h.collect(c.Sender, QueryWork, name)
	store.Prefetch(h.Take())
}

// Collect is for programs that run applications. It adds the hints of one transaction.
func (h *Hints) Collect(sender chain.Address, steps []Step) {
	h.collect(sender, maxHintWork, func(h *Hints) {
		h.Account(sender)
		for _, step := range steps {
			step.Hint(h)
		}
	})
}

func (h *Hints) collect(sender chain.Address, budget uint64, name func(*Hints)) {
	view := h.View
	defer func() {
		// A faulty hint must not stop the ledger, nor spoil the next.
		passOnFault(recover())
		h.View = view
	}()
	h.Sender, *h.meter = sender, meter{left: budget}
	name(h)
}

// Len is for programs that run applications. It counts the keys that Take would return.
func (h *Hints) Len() int { return len(h.keys) }

// Take returns the keys collected since the last call. They are valid until the next Collect.
func (h *Hints) Take() [][]byte {
	keys := h.keys
	h.keys, h.space = h.keys[:0], h.space[:0]
	return keys
}
