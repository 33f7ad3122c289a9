package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

// abandonConfirmedPassage gives up the provider's block that passes a transfer of quill's on, which quill has read too.
func (w *world) abandonConfirmedPassage(memo string) chain.Transfer {
	w.Provider.Stopped = true
	sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, memo))
	w.abandonNext(w.Provider)
	return sent
}

func TestTheBooksCountATransferWhoseOriginHasReadItsAbandonedPassage(t *testing.T) {
	for name, isUnread := range map[string]bool{"the destination has read it too": false, "it has not": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			w.tessel.Stopped = isUnread
			sent := w.abandonConfirmedPassage("")
			w.tessel.Stopped = false
			w.steps(12)
			require.EqualValues(t, 500, holds(w.tessel, "bob", w.quill.ID()))
			require.Equal(t, transfer.Delivered, w.locate(sent).Status)
			require.Equal(t, []transfer.Stock{{Asset: w.quill.ID(), Amount: 500}}, w.line(w.tessel.ID()).Stocks)
			w.quill.Replay(func(uint64) bool { return true })
		})
	}
}

func TestARefusedTransferComesBackThoughItsOriginHasReadItsAbandonedPassage(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	before := w.quill.Balance("alice")
	sent := w.abandonConfirmedPassage("refuse")
	w.steps(12)
	require.Equal(t, before, w.quill.Balance("alice"))
	require.Equal(t, transfer.Returned, w.locate(sent).Status)
	w.requireNoOverdraft()
}

func TestATransferThatAnAbandonedBlockHasReturnedIsNotDeliveredLater(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	before := w.quill.Balance("alice")
	w.Provider.Stopped = true
	// No ledger has this id yet.
	sent := w.send(w.quill, "alice", app.SendTransfer.With(app.Remittance{Ledger: 3, To: ledgertest.Address("bob"), Asset: w.quill.ID(), Amount: 500}))
	w.abandonNext(w.Provider)
	require.Equal(t, before, w.quill.Balance("alice"))
	w.quill.Cut = true
	late := w.Launch("late")
	w.quill.Cut = false
	w.steps(12)
	require.Zero(t, holds(late, "bob", w.quill.ID()))
	require.Equal(t, before, w.quill.Balance("alice"))
	require.Equal(t, transfer.Returned, w.locate(sent).Status)
	require.Zero(t, w.line(w.quill.ID()).Abroad)
}

func TestAProofThatLeavesOutARetainedTransferSkipsNothing(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.Provider.Stopped = true
	require.Zero(t, w.flood(w.quill, w.tessel, 1024, ""))
	abandon := w.Provider.Mark()
	w.Provider.Stopped = false
	w.Step()
	w.Provider.Stopped = true
	w.steps(3)
	// A relay makes these for the place at which the lost block stood.
	var stale []*chain.Delivery
	for range 3 {
		w.quill.Cut = true
		w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 1, ""))
		stale = append(stale, w.quill.PacketFor(w.Provider))
	}
	abandon()
	w.Provider.Stopped = false
	w.steps(2)
	for _, packet := range stale {
		require.NoError(t, w.Provider.Try(packet))
		w.Provider.Offer(packet)
		w.Step()
	}
	require.Less(t, w.line(w.quill.ID()).Received, uint64(1024))
	w.quill.Cut = false
	w.steps(8)
	require.Equal(t, []transfer.Stock{{Asset: w.quill.ID(), Amount: 1027}}, w.line(w.tessel.ID()).Stocks)
}

func TestAConsumerRetainsOnlyWhatTheLatestPacketHasConfirmed(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	for range 3 {
		w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 1, ""))
		w.Run(40 * chain.Second)
	}
	w.quill.Read(app.Namespace, func(v *app.View) {
		for after := range uint64(3) {
			_, isRetained := app.Retained(v, after)
			require.Equal(t, after == 2, isRetained)
		}
	})
	w.retire(w.quill)
	w.LaunchAs(w.NewSuccessor("heir", w.quill))
}

func TestRetainedTransfersTakeNoRoomFromUsers(t *testing.T) {
	w, usd := newCrowded(t, chain.GuardedRules)
	before := w.quill.Head().Room.Size
	require.Zero(t, w.flood(w.quill, usd, 3072, ""))
	w.steps(8)
	w.quill.Read(app.Namespace, func(v *app.View) {
		_, isRetained := app.Retained(v, 0)
		require.True(t, isRetained)
	})
	w.must(w.quill, "alice", payIn(w.quill.ID(), chain.ReservedAddress("new")))
	require.InDelta(t, before, w.quill.Head().Room.Size, 4096)

	w.retire(w.quill)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	require.InDelta(t, before, heir.Head().Room.Size, 4096)
	for range 2 {
		w.send(heir, "alice", remit(usd, w.quill.ID(), 1, ""))
		w.steps(8)
	}
	heir.Read(app.Namespace, func(v *app.View) {
		_, isRetained := app.Retained(v, 0)
		require.False(t, isRetained)
	})
	require.InDelta(t, before, heir.Head().Room.Size, 4096)
}

func TestATransferThatWasDeliveredIsNotReturnedBecauseItsDestinationIsRetiredSince(t *testing.T) {
	for name, hasOriginRead := range map[string]bool{"the origin has read the lost block": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			before := w.quill.Balance("alice")
			if hasOriginRead {
				w.abandonConfirmedPassage("")
			} else {
				w.quill.Cut = true
				w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, ""))
				w.abandonPassage(w.quill)
			}
			w.quill.Cut, w.tessel.Cut = true, hasOriginRead
			w.steps(4)
			w.Pass(provider.Motion{Retire: new(w.tessel.ID())})
			w.quill.Cut, w.tessel.Cut = false, false
			w.steps(12)
			require.EqualValues(t, 500, holds(w.tessel, "bob", w.quill.ID()))
			require.Equal(t, before-500, w.quill.Balance("alice"))
			later := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 7, ""))
			w.steps(4)
			require.Equal(t, transfer.Returned, w.locate(later).Status)
		})
	}
}

func TestALedgerThatRetainsNothingGoesOnAfterItsPassageIsAbandoned(t *testing.T) {
	w := newWorld(t, chain.ProvenRules)
	w.Provider.MoveTo = chain.GuardedRules
	w.RunUntil(chain.Hour, func() bool { return w.Provider.Head().Rules == chain.GuardedRules })
	w.abandonConfirmedPassage("")
	w.steps(4)
	later := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 7, ""))
	w.steps(8)
	require.Equal(t, transfer.Delivered, w.locate(later).Status)
	require.EqualValues(t, 507, holds(w.tessel, "bob", w.quill.ID()))
}

func TestADestinationOnEarlierRulesIsPaidOnceThoughItsOriginRetainsTheTransfer(t *testing.T) {
	w := newWorld(t, chain.ProvenRules)
	for _, l := range []*ledgertest.Ledger{w.Provider, w.quill} {
		l.MoveTo = chain.GuardedRules
		w.RunUntil(chain.Hour, func() bool { return l.Head().Rules == chain.GuardedRules })
	}
	w.steps(4)
	w.abandonConfirmedPassage("")
	require.EqualValues(t, 500, holds(w.tessel, "bob", w.quill.ID()))
	w.steps(12)
	require.Equal(t, chain.ProvenRules, w.tessel.Head().Rules)
	knownbug.Expect(t, "older-reader-paid-twice", func(t require.TestingT) { require.EqualValues(t, 500, holds(w.tessel, "bob", w.quill.ID())) })
}

func TestATransferWhoseArrivalWasAbandonedIsNotCalledDelivered(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.tessel.Stopped = true
	sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, ""))
	w.steps(2)
	w.abandonNext(w.tessel)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 7, ""))
	w.steps(8)
	knownbug.Expect(t, "lost-arrival-reads-delivered", func(t require.TestingT) {
		require.Equal(t, holds(w.tessel, "bob", w.quill.ID()) == 507, w.locate(sent).Status == transfer.Delivered)
	})
}

func TestTheBooksCountATransferWhoseOriginHasReadSeveralAbandonedBlocks(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	abandon := w.Provider.Mark()
	for range 2 {
		w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, ""))
		w.steps(3)
	}
	w.Provider.Stopped = true
	w.steps(3)
	abandon()
	w.Provider.Stopped = false
	w.steps(30)
	require.EqualValues(t, 1000, holds(w.tessel, "bob", w.quill.ID()))
	knownbug.Expect(t, "lost-passage-leaves-books-short", func(t require.TestingT) {
		require.Equal(t, []transfer.Stock{{Asset: w.quill.ID(), Amount: 1000}}, w.line(w.tessel.ID()).Stocks)
	})
}

func TestATransferThatWasDeliveredIsNotReturnedBecauseItsDestinationHasDiedSince(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	before := w.quill.Balance("alice")
	w.quill.Cut = true
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, ""))
	w.abandonPassage(w.quill)
	w.quill.Cut, w.tessel.Cut = true, true
	w.Pass(provider.Motion{Retire: new(w.tessel.ID())})
	w.quill.Cut = false
	w.steps(8)
	require.EqualValues(t, 500, holds(w.tessel, "bob", w.quill.ID()))
	knownbug.Expect(t, "delivered-transfer-refunded-too", func(t require.TestingT) { require.Equal(t, before-500, w.quill.Balance("alice")) })
}
