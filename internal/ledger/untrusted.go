package ledger

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

// Validators need not trust a module. This file bounds what it can make them do beyond one transaction's work.

func (x *execution) distrustsApplication() bool {
	return x.role.Rules >= chain.GuardedRules && x.rules.Application.Module != chain.Hash{}
}

// fitVital ends a module's vital growth at a quarter over the limit. Harbor's own vital operations bound themselves.
func (x *execution) fitVital(tx *chain.Tx) error {
	if !x.distrustsApplication() || x.isOverByAtMost(x.room.Limit()/4) {
		return nil
	}
	for _, operation := range tx.Operations {
		if slices.ContainsFunc(x.rules.Application.Operations, func(own app.AnyOperation) bool { return own.Kind() == operation.Kind }) {
			return app.ErrStateFull
		}
	}
	return nil
}

// eventBytesSince returns the size of the run's events after the first so many, which validators keep with the block.
// It leaves out up to so many payments.
func (x *execution) eventBytesSince(count, payments int) uint64 {
	var size int
	var scratch []byte
	for _, event := range x.run.Events()[count:] {
		if payments > 0 && (event.Kind == chain.EventTransfer || event.Kind == chain.EventAssetMoved) {
			payments--
			continue
		}
		scratch = codec.Append(scratch[:0], &event)
		size += len(scratch)
	}
	return uint64(size)
}

// reactionEventWork is what a module's events about an arrival count toward maxReactionWork. Further transfers then wait.
func (x *execution) reactionEventWork(eventsBefore int) uint64 {
	const bytesPerWork = 8
	if !x.distrustsApplication() {
		return 0
	}
	return x.eventBytesSince(eventsBefore, 0) / bytesPerWork
}

// EveryBlock's events may have so many bytes for each turn and for each transaction. They may run ahead of that by
// more than one call can emit, so a call that fails for its events succeeds in a later block.
const eventBytesPerTurn, eventBytesPerTx, mostUnpaidEventBytes = 8 << 10, 1 << 10, 4 << 20

// freePayments of each call are outside that ration, since a module cannot pay without the bank's event.
const freePayments = 2000

var (
	unpaidEventsCell = app.NewCell[uint64]("unpaid-events")
	errTooManyEvents = app.ErrTooMuchWork.Because("EveryBlock has emitted far more than %d bytes of events a block", eventBytesPerTurn)
)

// unpaidEvents is how far ahead they are. It is nil for a native application.
type unpaidEvents struct {
	x             *execution
	stored, bytes uint64
}

func (x *execution) openUnpaidEvents() *unpaidEvents {
	if !x.distrustsApplication() {
		return nil
	}
	stored := unpaidEventsCell.Get(x.own)
	return &unpaidEvents{x, stored, stored}
}

func (u *unpaidEvents) bound(everyBlock func(*app.Context) error) func(*app.Context) error {
	if u == nil {
		return everyBlock
	}
	return func(c *app.Context) error {
		before := len(u.x.run.Events())
		if err := everyBlock(c); err != nil {
			return err
		}
		total := u.bytes + u.x.eventBytesSince(before, freePayments)
		if total > mostUnpaidEventBytes {
			return errTooManyEvents
		}
		u.bytes = total
		return nil
	}
}

func (u *unpaidEvents) store() {
	if u == nil {
		return
	}
	if left := u.bytes - min(u.bytes, eventBytesPerTurn+eventBytesPerTx*uint64(u.x.used.Txs)); left != u.stored {
		unpaidEventsCell.Set(u.x.own, left)
	}
}
