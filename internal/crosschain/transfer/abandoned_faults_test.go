package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

// These give up a block of the provider that has passed on a transfer, and add a second fault at its origin.

func (w *world) requireNoOverdraft() {
	w.Provider.Read(app.Namespace, func(v *app.View) { require.Empty(w.t, transfer.Overdrafts(v)) })
}

func TestARefusedTransferComesBackThoughItsOriginIsRetiredBeforeItIsReadAgain(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Cut = true
	sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, "refuse"))
	before := w.quill.Balance("alice")
	w.abandonPassage(w.quill)
	w.quill.Stopped, w.quill.Cut = true, true
	w.retire(w.quill)
	w.send(w.tessel, "alice", remit(w.Provider, w.tessel.ID(), 7, ""))
	w.steps(4)
	require.EqualValues(t, 7, holds(w.Provider, "bob", w.tessel.ID()), "no successor may ever come")
	require.Equal(t, transfer.InFlight, w.locate(sent).Status)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	w.steps(8)
	require.Equal(t, before+500, heir.Balance("alice"))
	require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "unwanted"}, w.locate(sent))
	require.Zero(t, w.line(heir.ID()).Abroad)
	require.Empty(t, w.line(w.tessel.ID()).Stocks)
	w.requireNoOverdraft()
	w.Provider.Replay(func(uint64) bool { return true })
}

func TestAReturnWhoseTransferItsOriginHasAbandonedHoldsUpNothing(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	asset, abandon, before := w.quill.ID(), w.quill.Mark(), w.quill.Balance("alice")
	w.quill.Cut = true
	w.send(w.quill, "alice", remit(w.tessel, asset, 500, "refuse"))
	w.abandonPassage(w.quill)
	abandon()
	w.send(w.tessel, "alice", remit(w.Provider, w.tessel.ID(), 7, ""))
	w.steps(8)
	require.EqualValues(t, 7, holds(w.Provider, "bob", w.tessel.ID()))
	next := w.send(w.quill, "alice", remit(w.tessel, asset, 600, ""))
	w.steps(8)
	require.Equal(t, transfer.Delivered, w.locate(next).Status)
	require.EqualValues(t, 600, holds(w.tessel, "bob", asset))
	require.Equal(t, before-600, w.quill.Balance("alice"))
	w.requireNoOverdraft()
}

func TestAnEarlyReturnGoesOnIfItsOriginNoLongerHoldsTheTransfer(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 1000, ""))
	w.steps(4)
	before := w.quill.Balance("alice")
	w.Provider.Stopped = true
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, "refuse"))
	w.abandonNext(w.Provider)
	w.quill.Cut = true
	w.steps(4)
	w.quill.Cut = false
	w.steps(8)
	require.Equal(t, before, w.quill.Balance("alice"))
}

func TestMoreEarlyReturnsThanTheProviderKeepsAllComeBack(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	before := w.quill.Balance("alice")
	w.quill.Cut = true
	for _, count := range []int{1024, 1024, 1024, 1024, 64} {
		require.Zero(t, w.flood(w.quill, w.tessel, count, "refuse"))
	}
	w.quill.Stopped, w.tessel.Stopped = true, true
	abandon := w.Provider.Mark()
	w.quill.Cut = false
	w.steps(4)
	w.Provider.Stopped, w.tessel.Stopped = true, false
	w.RunUntil(chain.Minute, func() bool { return ledgertest.Ask(w.tessel, app.TraceTransfer, app.TransferID{}).Sent == 4096+64 })
	w.steps(4)
	abandon()
	w.Provider.Stopped, w.quill.Stopped, w.quill.Cut = false, false, true
	w.steps(10)
	require.EqualValues(t, 4096, w.line(w.tessel.ID()).Received)
	w.quill.Cut = false
	w.steps(15)
	require.Equal(t, before, w.quill.Balance("alice"))
	w.requireNoOverdraft()
}

func TestALaterTransferArrivesThoughItsNumberIsFarBehindThoseThatWereAbandoned(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	asset, abandon := w.quill.ID(), w.quill.Mark()
	w.quill.Cut = true
	require.Zero(t, w.flood(w.quill, w.tessel, 1024, ""))
	require.Zero(t, w.flood(w.quill, w.tessel, 64, ""))
	w.abandonPassage(w.quill)
	abandon()
	w.steps(4)
	w.send(w.quill, "alice", remit(w.tessel, asset, 7, ""))
	w.steps(8)
	require.EqualValues(t, 1088+7, holds(w.tessel, "bob", asset))
}

func TestALaterTransferArrivesThoughItEqualsTheOneThatWasAbandoned(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	asset, abandon, before := w.quill.ID(), w.quill.Mark(), w.quill.Balance("alice")
	w.quill.Cut = true
	w.send(w.quill, "alice", remit(w.tessel, asset, 500, ""))
	w.abandonPassage(w.quill)
	abandon()
	w.steps(4)
	w.send(w.quill, "alice", remit(w.tessel, asset, 500, ""))
	w.steps(8)
	require.Equal(t, before-500, w.quill.Balance("alice"))
	require.GreaterOrEqual(t, holds(w.tessel, "bob", asset), uint64(500), "the recipient has all that the sender has paid")
	require.EqualValues(t, 1, ledgertest.Ask(w.quill, app.TraceTransfer, app.TransferID{}).Confirmed)
	knownbug.Expect(t, "equal-transfer-taken-for-repeat", func(t require.TestingT) { require.EqualValues(t, 1000, holds(w.tessel, "bob", asset)) })
}
