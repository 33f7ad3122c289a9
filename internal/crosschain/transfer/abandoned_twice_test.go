package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

// abandonUntil lets a ledger hear from the others again, and gives up all its blocks until they have read enough.
func (w *world) abandonUntil(l *ledgertest.Ledger, hasRead func() bool) {
	abandon := l.Mark()
	w.quill.Cut = false
	w.RunUntil(chain.Minute, hasRead)
	l.Stopped, w.quill.Cut = true, true
	w.steps(5)
	abandon()
	l.Stopped = false
	w.Step()
	w.quill.Cut = false
}

func TestATransferWithAUsedNumberIsReturnedThoughTheBlockThatReturnedItIsAbandonedToo(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	paid := func() uint64 { return holds(w.Provider, "bob", w.quill.ID()) }
	w.quill.Send("alice", remit(w.Provider, w.quill.ID(), 500, ""))
	w.abandonNext(w.quill)
	w.quill.Cut = true
	before := w.quill.Balance("alice")
	namesake := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 7, ""))
	next := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 20, ""))
	w.abandonUntil(w.quill, func() bool { return paid() == 520 })
	require.Equal(t, transfer.InFlight, w.locate(namesake).Status)
	w.steps(6)
	require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "transfer_number_used"}, w.locate(namesake))
	require.Equal(t, transfer.Delivered, w.locate(next).Status)
	require.Equal(t, before-20, w.quill.Balance("alice"))
	w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 1, ""))
	w.steps(5)
	require.EqualValues(t, 521, paid())
	w.quill.Replay(func(uint64) bool { return true })
}

func TestTheProvidersTransfersArePaidOnceThoughTheBlockThatMovedThemIsAbandonedToo(t *testing.T) {
	for name, count := range map[string]int{"all were taken": 16, "one packet was taken": 4096 + 16} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			paid := func() int { return int(holds(w.quill, "bob", chain.ProviderID)) }
			w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 500, ""))
			w.abandonNext(w.Provider)
			w.quill.Cut = true
			for left := count; left > 0; left -= 1024 {
				require.Zero(t, w.flood(w.Provider, w.quill, min(left, 1024), ""))
			}
			w.abandonUntil(w.Provider, func() bool { return paid() > 500 })
			require.Equal(t, 500+min(count, 4096), paid())
			w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 7, ""))
			w.steps(10)
			require.Equal(t, 507+count, paid())
		})
	}
}

func TestAReaderOnEarlierRulesIsPaidOnceIfTheBlockThatReleasedATransferIsAbandoned(t *testing.T) {
	w := newWorld(t, chain.ProvenRules)
	w.Provider.MoveTo = chain.GuardedRules
	w.RunUntil(chain.Hour, func() bool { return w.Provider.Head().Rules == chain.GuardedRules })
	require.Equal(t, chain.ProvenRules, w.quill.Head().Rules)
	paid := func() uint64 { return holds(w.quill, "bob", chain.ProviderID) }
	w.quill.Cut = true
	w.stall()
	w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 500, ""))
	w.abandonUntil(w.Provider, func() bool { return paid() == 500 })
	w.steps(10)
	knownbug.Expect(t, "older-reader-paid-twice", func(t require.TestingT) { require.EqualValues(t, 500, paid()) })
}

func TestALaterTransferArrivesThoughItsOriginAndTheProviderBothAbandonedItsNamesake(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	asset, abandon := w.quill.ID(), w.quill.Mark()
	w.quill.Cut = true
	w.send(w.quill, "alice", remit(w.tessel, asset, 500, ""))
	w.abandonPassage(w.quill)
	abandon()
	w.steps(4)
	w.send(w.quill, "alice", remit(w.tessel, asset, 7, ""))
	w.steps(8)
	require.EqualValues(t, 507, holds(w.tessel, "bob", asset))
}
