package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func TestATransferThatNeverLeftIsKnownAfterAnyNumberOfTakeovers(t *testing.T) {
	w := newWorld(t, 0)
	asset := w.tessel.ID()
	left := w.send(w.tessel, "alice", remit(w.quill, asset, 1, ""))
	w.Step()
	launch := w.NewSuccessor("second", w.tessel)
	w.tessel.Cut = true
	undone := w.send(w.tessel, "alice", remit(w.quill, asset, 2, ""))
	w.tessel.Stopped = true
	w.retire(w.tessel)
	second := w.LaunchAs(launch)
	namesake := w.send(second, "alice", remit(w.quill, asset, 3, ""))
	require.Equal(t, undone.Number, namesake.Number)
	w.retire(second)
	third := w.LaunchAs(w.NewSuccessor("third", second))

	hasLeft := func(t chain.Transfer, sender *ledgertest.Ledger) bool {
		left, err := transfer.HasLeft(t.Number, sender.ID(), third.ID(), func(id chain.LedgerID) (transfer.Line, error) { return w.line(id), nil })
		require.NoError(w.t, err)
		return left
	}
	require.True(t, hasLeft(left, w.tessel))
	require.False(t, hasLeft(undone, w.tessel))
	require.True(t, hasLeft(namesake, second))
}

func TestAWaitingTransferIsInFlightHoweverManyReturnsAreForgotten(t *testing.T) {
	w := newWorld(t, chain.AssetRules)
	w.tessel.Stopped = true
	before := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 5, ""))
	w.Step()
	w.Provider.MoveTo, w.quill.MoveTo = chain.FairRules, chain.FairRules
	after := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 5, ""))
	returned := w.send(w.quill, "alice", app.SendTransfer.With(app.Remittance{Ledger: 99, To: after.To, Asset: w.quill.ID(), Amount: 1}))
	for ledgertest.Ask(w.quill, app.TraceTransfer, app.TransferID{}).Forgotten == 0 {
		pour(w.quill, "bob", 99, 2048, "")
		w.Run(4 * chain.Second)
	}
	for _, sent := range []chain.Transfer{before, after} {
		require.Equal(t, transfer.Location{Status: transfer.InFlight, Leg: transfer.ToDestination}, w.locate(sent))
	}
	require.Equal(t, transfer.Forgotten, w.locate(returned).Status)
}

func TestTheEventsOfAReturnHaveItsMemoAndItsRefusal(t *testing.T) {
	w := newWorld(t, 0)
	want := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, "refuse"))
	w.RunUntil(5*chain.Second, func() bool { return w.locate(want).Status == transfer.Returned })
	want.Refusal = "unwanted"
	got, _ := chain.TransferAt(w.quill.Last().Events(), 1)
	require.Equal(t, want, got)
}

func TestAnOriginsAnswerFromBeforeATransferSaysNothingOfIt(t *testing.T) {
	// The provider and the destination have counted another with its number, from a block that was given up.
	s := transfer.Sightings{Number: 1, Destination: app.Trace{Newest: 1}, Provider: transfer.Passage{Origin: transfer.Link{Received: 1}}}
	require.Zero(t, s.Locate())
}
