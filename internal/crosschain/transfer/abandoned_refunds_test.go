package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

// abandonDeparture gives up the block in which quill sends 100 to tessel, once the provider has read it.
func (w *world) abandonDeparture(memo string) {
	w.quill.Stopped = true
	w.quill.Send("alice", remit(w.tessel, w.quill.ID(), 100, memo))
	w.abandonNext(w.quill)
	w.steps(8)
}

func supplyOf(l *ledgertest.Ledger) uint64 { return ledgertest.Ask(l, app.Supply, struct{}{}) }

func TestAReturnIsPaidThoughAnAbandonedTransferHasComeHomeInItsPlace(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.abandonDeparture("")
	before, supply := w.quill.Balance("alice"), supplyOf(w.quill)
	w.tessel.Cut = true
	w.send(w.tessel, "bob", remit(w.quill, w.quill.ID(), 100, ""))
	sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, "refuse"))
	w.tessel.Cut = false
	w.steps(10)
	require.Equal(t, transfer.Returned, w.locate(sent).Status)
	require.Equal(t, before, w.quill.Balance("alice"))
	require.Equal(t, supply+100, supplyOf(w.quill))
	w.requireNoOverdraft()
	w.quill.Replay(func(uint64) bool { return true })
	w.retire(w.quill)
	w.LaunchAs(w.NewSuccessor("heir", w.quill))
}

func TestTheReturnOfAnAbandonedTransferMakesNoFunds(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	before, supply := w.quill.Balance("alice"), supplyOf(w.quill)
	w.abandonDeparture("refuse")
	require.EqualValues(t, 1, ledgertest.Ask(w.quill, app.TraceTransfer, app.TransferID{}).Received)
	require.Equal(t, before, w.quill.Balance("alice"))
	require.Equal(t, supply, supplyOf(w.quill))
}

func TestARepeatIsDroppedBehindATransferThatOnlyNowGetsThrough(t *testing.T) {
	w, usd := newIssued(t, chain.GuardedRules, 0)
	w.must(usd, "alice", allow(w.quill.ID(), true))
	w.must(usd, "alice", remit(w.quill, usd.ID(), 50, ""))
	w.quill.Cut = true
	w.send(w.quill, "bob", remit(w.tessel, usd.ID(), 50, ""))
	second := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 500, ""))
	w.abandonPassage(w.quill)
	w.quill.Cut = true
	require.Zero(t, holds(w.tessel, "bob", usd.ID()))
	w.must(usd, "alice", allow(w.tessel.ID(), true))
	w.steps(8)
	w.quill.Cut = false
	w.steps(8)
	require.EqualValues(t, 50, holds(w.tessel, "bob", usd.ID()))
	require.EqualValues(t, 500, holds(w.tessel, "bob", w.quill.ID()))
	require.Equal(t, transfer.Delivered, w.locate(second).Status)
	w.retire(w.tessel)
	w.LaunchAs(w.NewSuccessor("heir", w.tessel))
}
