package audit

import (
	"slices"
	"testing"

	"harbor/chain"
)

// arrival returns the two events with which tessel took quill's first transfer, and their block.
func arrival(t *testing.T, r *recording) (*block, []chain.Event) {
	b, _ := r.ledgers["tessel"].find(t, chain.EventArrived)
	i := slices.IndexFunc(b.ownEvents(), func(e chain.Event) bool { return e.Kind == chain.EventArrived })
	return b, b.ownEvents()[i-1 : i+1]
}

var assetForgeries = []forgery{
	{"a transfer is delivered twice", Transfers, "ended twice", func(t *testing.T, r *recording, _, _ *recorded) {
		b, events := arrival(t, r)
		b.add(events...)
	}},
	{"a transfer is refunded after its delivery", Transfers, "ended on two ledgers", func(t *testing.T, r *recording, _, quill *recorded) {
		_, events := arrival(t, r)
		refund, _ := chain.TransferOf(events[1])
		refund.Refusal, quill.late = "timeout", nil
		quill.all[len(quill.all)-1].add(
			chain.Event{Kind: chain.EventTransfer, From: chain.Abroad, To: refund.From, Amount: refund.Amount}, refund.Event(chain.EventReturned))
	}},
	{"more arrives than left", Transfers, "and ended as", func(t *testing.T, r *recording, _, _ *recorded) {
		_, events := arrival(t, r)
		events[0].Amount, events[1].Amount, r.ledgers["tessel"].late = 41, 41, nil
	}},
	{"a foreign balance appears", Transfers, "by no transfer", func(t *testing.T, r *recording, _, _ *recorded) {
		b, events := arrival(t, r)
		b.add(events[0])
	}},
	{"a state lacks a foreign balance", Transfers, "its events add up to", func(_ *testing.T, r *recording, _, _ *recorded) {
		clear(r.ledgers["tessel"].late.assets.Holdings)
	}},
}
