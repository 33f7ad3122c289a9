package sim

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/relay"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

// relayPeriod is how often a real relay asks again for a node that is halted.
const relayPeriod = 400 * time.Millisecond

var errDown = errors.New("the node is down")

func (w *world) pollRelays() {
	for _, v := range w.validators {
		w.relayFor(v)
	}
}

// relayFor is a validator's built-in relay. Like the real one it serves only a node whose turn it
// is, and after a failed trip leaves the matter to the next.
func (w *world) relayFor(v *validator) {
	if w.relayAmong(v.nodes); v.standbys != nil {
		w.relayAmong(v.standbys)
	}
}

func (w *world) relayAmong(host []*node) {
	ctx, own := context.Background(), host[chain.ProviderID]
	for _, n := range host[1:] {
		if !own.isAwake() || !n.isAwake() || n.ledger.relayCuts > 0 {
			continue
		}
		source, consumer := port{own.process}, port{n.process}
		if consumer.engine.Turn() {
			_ = relay.Carry(ctx, chain.ProviderID, source, consumer)
		}
		if source.engine.Turn() {
			for _, evidence := range consumer.engine.Evidence() {
				_ = source.Deliver(ctx, &chain.Delivery{Evidence: evidence})
			}
			w.offerGap(n.ledger, source)
			_ = relay.Carry(ctx, n.ledger.genesis.Ledger, consumer, source)
		}
	}
}

// A port is a process as a relay sees it through the API.
type port struct{ *process }

func (p port) read(do func(ledger.Role, *app.View)) error {
	return p.pinned(func(head *ledger.Head, version *state.Version) {
		role := p.rules().Role
		do(role, app.NewUnmeteredView(version, role.Namespace(), head.Moment()))
	})
}

func (p port) pinned(do func(*ledger.Head, *state.Version)) error {
	if p.process.process != p.process || !p.engine.CaughtUp() {
		return engine.ErrCatchingUp
	}
	head, version := p.engine.PinHead()
	defer version.Release()
	do(head, version)
	return nil
}

// Header implements relay.Source.
func (p port) Header(_ context.Context, height uint64) (*chain.CertifiedHeader, error) {
	if height == 0 {
		height = p.engine.Head().Height
	}
	return p.engine.Blocks().Header(height)
}

// Entries implements relay.Source.
func (p port) Entries(_ context.Context, after uint64) (entries []chain.Bytes, err error) {
	err = p.read(func(role ledger.Role, view *app.View) { entries = entriesAfter(role, view, after) })
	return entries, err
}

func entriesAfter(role ledger.Role, view *app.View, after uint64) (entries []chain.Bytes) {
	for ; ; after++ {
		entry, _, found := role.Entry(view, after)
		if !found {
			return entries
		}
		entries = append(entries, entry)
	}
}

// Transfers implements relay.Source.
func (p port) Transfers(_ context.Context, to transfer.Place) (offer transfer.Offer, err error) {
	err = p.pinned(func(head *ledger.Head, version *state.Version) {
		offer = transfer.Prove(version, head.Moment(), to)
	})
	return offer, err
}

// Place implements relay.Receiver.
func (p port) Place(_ context.Context, from chain.LedgerID) (relay.Place, error) {
	place := relay.Place{Now: p.engine.Head().Time, Settings: p.engine.Head().Settings}
	err := p.read(func(role ledger.Role, view *app.View) { place.Inbox, _ = role.Inbox(view, from) })
	return place, cmp.Or(err, p.pinned(func(head *ledger.Head, version *state.Version) {
		place.Transfers = transfer.PlaceOf(version, head.Moment(), from)
	}))
}

// Deliver implements relay.Receiver. It waits for no job, so it reports only what is refused at once.
func (p port) Deliver(_ context.Context, delivery *chain.Delivery) error {
	err := errDown
	p.call(func() {
		err = nil
		p.engine.Deliver(delivery, func(outcome error) { err = outcome })
	})
	return err
}
