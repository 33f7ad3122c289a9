package ledgertest

import (
	"context"
	"fmt"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
)

// Header implements relay.Source.
func (l *Ledger) Header(_ context.Context, height uint64) (*chain.CertifiedHeader, error) {
	if height == 0 {
		height = l.Head().Height
	}
	if height == 0 || height > l.Head().Height {
		return nil, fmt.Errorf("%s has no block %d", l.Genesis.Name, height)
	}
	return new(l.Blocks[height-1].CertifiedHeader), nil
}

// Entries implements relay.Source.
func (l *Ledger) Entries(_ context.Context, after uint64) (entries []chain.Bytes, _ error) {
	l.Read(l.rules.Role.Namespace(), func(v *app.View) {
		for next := range uint64(chain.MaxPacketEntries) {
			entry, _, found := l.rules.Role.Entry(v, after+next)
			if !found {
				break
			}
			entries = append(entries, entry)
		}
	})
	return entries, nil
}

// Transfers implements relay.Source.
func (l *Ledger) Transfers(_ context.Context, to transfer.Place) (transfer.Offer, error) {
	version := l.machine.Pin()
	defer version.Release()
	return transfer.Prove(version, l.Head().Moment(), to), nil
}

// Inbox returns how far the ledger has read another's log, and whether packets pass both ways between the two.
// None is carried to a retired ledger.
func (l *Ledger) Inbox(from chain.LedgerID) (inbox ledger.Inbox, linked bool) {
	if inbox, linked = l.inbox(from); linked && l.ID() == chain.ProviderID {
		linked = Ask(l, provider.LedgerQuery, provider.LedgerRequest{ID: from}).State != provider.StateRetired
	}
	return inbox, linked
}

func (l *Ledger) inbox(from chain.LedgerID) (inbox ledger.Inbox, reads bool) {
	l.Read(l.rules.Role.Namespace(), func(v *app.View) { inbox, reads = l.rules.Role.Inbox(v, from) })
	return inbox, reads
}

// Place implements relay.Receiver.
func (l *Ledger) Place(_ context.Context, from chain.LedgerID) (relay.Place, error) {
	inbox, reads := l.inbox(from)
	if !reads {
		return relay.Place{}, fmt.Errorf("%s takes nothing from ledger %d", l.Genesis.Name, from)
	}
	version := l.machine.Pin()
	defer version.Release()
	return relay.Place{
		Inbox: inbox, Now: l.Head().Time, Settings: l.Head().Settings, Transfers: transfer.PlaceOf(version, l.Head().Moment(), from),
	}, nil
}

// Deliver implements relay.Receiver. As a node does, it pools a delivery only if Try accepts it.
func (l *Ledger) Deliver(_ context.Context, delivery *chain.Delivery) error {
	err := l.Try(delivery)
	if err == nil {
		l.Offer(delivery)
	}
	return err
}

// PacketFor returns the packet that the relay would bring from this ledger to another if it spared
// no heartbeat, or nil if there is nothing to bring.
func (l *Ledger) PacketFor(receiver *Ledger) *chain.Delivery {
	place, err := receiver.Place(context.Background(), l.ID())
	if err != nil || l.Head().Height == 0 {
		return nil
	}
	place.Time = 0
	packet, err := relay.NextPacket(context.Background(), l, &place)
	require.NoError(l.network.t, err, "relaying from %s to %s", l.Genesis.Name, receiver.Genesis.Name)
	if packet == nil {
		return nil
	}
	return &chain.Delivery{Packet: packet}
}

// Relay offers the receiver's next block the result of PacketFor.
func (l *Ledger) Relay(receiver *Ledger) {
	if delivery := l.PacketFor(receiver); delivery != nil {
		receiver.Offer(delivery)
	}
}
