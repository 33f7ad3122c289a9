package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

// abandonPassage gives up the provider's block that takes a ledger's transfers. That ledger is stopped, so it still holds them.
func (w *world) abandonPassage(from *ledgertest.Ledger) {
	from.Stopped, from.Cut = true, false
	w.abandonNext(w.Provider)
	from.Stopped = false
}

func TestATransferThatTheProviderPassesOnAgainArrivesOnce(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	asset := w.quill.ID()
	w.quill.Cut = true
	sent := w.send(w.quill, "alice", remit(w.tessel, asset, 500, ""))
	w.abandonPassage(w.quill)
	require.EqualValues(t, 500, holds(w.tessel, "bob", asset))
	w.send(w.quill, "alice", remit(w.tessel, asset, 7, ""))
	w.steps(8)
	require.EqualValues(t, 507, holds(w.tessel, "bob", asset))
	require.Equal(t, transfer.Delivered, w.locate(sent).Status)
	require.Equal(t, []transfer.Stock{{Asset: asset, Amount: 507}}, w.line(w.tessel.ID()).Stocks)
	w.tessel.Replay(func(uint64) bool { return true })
}

func TestAFloodThatTheProviderPassesOnAgainArrivesOnce(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Cut = true
	require.Zero(t, w.flood(w.quill, w.tessel, 1024, ""))
	require.Zero(t, w.flood(w.quill, w.tessel, 64, ""))
	w.abandonPassage(w.quill)
	require.EqualValues(t, 1088, holds(w.tessel, "bob", w.quill.ID()))
	w.steps(8)
	require.EqualValues(t, 1088, holds(w.tessel, "bob", w.quill.ID()))
}

func TestARefusedTransferThatTheProviderPassesOnAgainComesBackOnce(t *testing.T) {
	for name, isOriginLate := range map[string]bool{"the transfer is read first": false, "its return is read first": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			w.quill.Cut = true
			sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, "refuse"))
			before := w.quill.Balance("alice")
			w.abandonPassage(w.quill)
			require.NotZero(t, ledgertest.Ask(w.tessel, app.TraceTransfer, app.TransferID{}).Sent)
			w.quill.Cut, w.tessel.Cut = isOriginLate, !isOriginLate
			w.steps(4)
			w.quill.Cut, w.tessel.Cut = false, false
			w.steps(8)
			require.Equal(t, before+500, w.quill.Balance("alice"))
			require.Equal(t, transfer.Returned, w.locate(sent).Status)
			require.Empty(t, w.line(w.tessel.ID()).Stocks)
			w.Provider.Read(app.Namespace, func(v *app.View) { require.Empty(t, transfer.Overdrafts(v)) })
		})
	}
}

func TestAReturnThatTheProviderPassesOnAgainIsPaidOnce(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 1000, ""))
	w.tessel.Stopped = true
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, "refuse"))
	before := w.quill.Balance("alice")
	w.steps(3)
	w.Provider.Stopped, w.tessel.Stopped = true, false
	w.steps(3)
	w.abandonPassage(w.tessel)
	require.Equal(t, before+500, w.quill.Balance("alice"))
	w.steps(8)
	require.Equal(t, before+500, w.quill.Balance("alice"))
	require.EqualValues(t, 1000, w.line(w.quill.ID()).Abroad)
}

func TestTheReturnOfAnAbandonedTransferIsNotTakenForThatOfTheProvidersNext(t *testing.T) {
	for name, isReturnLate := range map[string]bool{"the return comes first": false, "the next is sent first": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 1000, ""))
			w.steps(4)
			before := w.Provider.Balance("alice")
			w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 500, "refuse"))
			w.abandonNext(w.Provider)
			w.quill.Cut = isReturnLate
			w.steps(4)
			next := w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 700, ""))
			w.quill.Cut = false
			w.steps(8)
			require.Equal(t, transfer.Delivered, w.locate(next).Status)
			require.EqualValues(t, 1700, holds(w.quill, "bob", chain.ProviderID))
			require.Equal(t, before-700, w.Provider.Balance("alice"))
			require.Equal(t, []transfer.Stock{{Asset: chain.ProviderID, Amount: 1700}}, w.line(w.quill.ID()).Stocks)
		})
	}
}

func TestTheProviderTakesBackATransferThoughTheBlockThatReleasedItIsAbandoned(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	before := w.Provider.Balance("alice")
	w.quill.Cut = true
	w.stall()
	sent := w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 500, "refuse"))
	w.abandonUntil(w.Provider, func() bool { return ledgertest.Ask(w.quill, app.TraceTransfer, app.TransferID{}).Sent > 0 })
	w.steps(8)
	require.Equal(t, before, w.Provider.Balance("alice"))
	require.Equal(t, transfer.Returned, w.locate(sent).Status)
}

func TestTheProviderUsesNoNumberThatAConsumerHasSeen(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 500, ""))
	w.abandonNext(w.Provider)
	w.steps(4)
	seen := ledgertest.Ask(w.quill, app.TraceTransfer, app.TransferID{Origin: chain.ProviderID}).Newest
	next := w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 7, ""))
	require.Greater(t, next.Number, seen)
}

func TestTheProviderUsesNoNumberOfAnyBlockThatItHasGivenUp(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	var last uint64
	for range 3 {
		abandon := w.Provider.Mark()
		// Each is in the very block that replaces the one before.
		sent := w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 7, ""))
		require.Greater(t, sent.Number, last)
		last, w.Provider.Stopped = sent.Number, true
		w.steps(5)
		abandon()
		w.Provider.Stopped = false
	}
	kept := w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 500, "refuse"))
	w.steps(8)
	require.Equal(t, transfer.Returned, w.locate(kept).Status)
	w.Provider.Replay(func(uint64) bool { return true })
}

func TestTheProviderSkipsNumbersThoughItsLastBlockLeftAReturn(t *testing.T) {
	w := newWorld(t, chain.AssetRules)
	w.Provider.MoveTo = chain.GuardedRules
	w.RunUntil(chain.Hour, func() bool { return w.Provider.Head().Rules == chain.GuardedRules })
	port := func() app.Port { return ledgertest.Ask(w.Provider, app.TraceTransfer, app.TransferID{}).Port }
	// Quill is on version 2, so it lets this leave.
	refused := w.send(w.quill, "alice", app.SendTransfer.With(app.Remittance{Ledger: chain.ProviderID, To: provider.StakePool, Asset: w.quill.ID(), Amount: 5}))
	w.RunUntil(chain.Minute, func() bool { return port().Sent > port().Confirmed })
	w.stall()
	require.Greater(t, w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 7, "")).Number, uint64(app.ExitRoom))
	w.steps(8)
	require.Equal(t, transfer.Returned, w.locate(refused).Status)
	require.EqualValues(t, 7, holds(w.quill, "bob", chain.ProviderID))
}
