package transfer_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

// forestall has the provider make a block, and quill take its header without any transfers.
func (w *world) forestall() {
	w.Now = w.Now.Add(chain.Second)
	require.NoError(w.t, w.Provider.MakeBlock())
	place, err := w.quill.Place(context.Background(), chain.ProviderID)
	require.NoError(w.t, err)
	place.Transfers, place.Time = nil, 0
	bare, err := relay.NextPacket(context.Background(), w.Provider, &place)
	require.NoError(w.t, err)
	w.quill.Offer(&chain.Delivery{Packet: bare})
	require.NoError(w.t, w.quill.MakeBlock())
}

func TestWhoeverBringsEachHeaderFirstHoldsBackNoTransfer(t *testing.T) {
	for rules, arrived := range map[uint32]uint64{chain.FairRules: 0, chain.StrictRules: 4} {
		for _, stakeMoves := range []bool{false, true} {
			w := newWorld(t, rules)
			for range 4 {
				if w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 1, "")); stakeMoves {
					w.Provider.Send("alice", ledgertest.Delegate("v1", 10))
				}
				w.forestall()
				w.Provider.Relay(w.quill)
			}
			require.NoError(t, w.quill.MakeBlock())
			require.Equal(t, arrived, holds(w.quill, "bob", chain.ProviderID), "under rules %d", rules)
		}
	}
}

func TestAHeaderIsTakenAgainOnlyForTrueAndNewTransfersWithinTheLease(t *testing.T) {
	w := newWorld(t, 0)
	w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 1, ""))
	w.forestall()
	again := w.Provider.PacketFor(w.quill)
	require.NoError(t, w.quill.Try(again))

	bare, _ := again.Packet.SplitTransfers()
	require.ErrorIs(t, w.quill.Try(&chain.Delivery{Packet: bare}), ledger.ErrRedundant)
	forged := *again.Packet
	forged.Header.Results[0]++
	require.Error(t, w.quill.Try(&chain.Delivery{Packet: &forged}))
	require.ErrorIs(t, w.quill.Machine().TryDelivery(again, w.quill.Head().LeaseEnd+1), ledger.ErrRedundant)

	w.quill.Offer(again, again)
	require.NoError(t, w.quill.MakeBlock())
	require.Len(t, w.quill.Last().Body.Deliveries, 1)
	require.ErrorIs(t, w.quill.Try(again), ledger.ErrRedundant)
	require.EqualValues(t, 1, holds(w.quill, "bob", chain.ProviderID))
}
