package transfer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func (w *world) steps(count int) {
	for range count {
		w.Step()
	}
}

// abandonNext has a ledger make one block, which the others read before it is given up.
func (w *world) abandonNext(l *ledgertest.Ledger) {
	abandon := l.Mark()
	l.Stopped = false
	w.Step()
	l.Stopped = true
	w.steps(3)
	abandon()
	l.Stopped = false
}

func TestTransfersGoOnAfterABlockThatWasReadIsAbandoned(t *testing.T) {
	for name, c := range map[string]struct{ toProvider, senderAbandons bool }{
		"a consumer's departure":   {true, true},
		"a consumer's arrival":     {false, false},
		"the provider's departure": {false, true},
		"the provider's arrival":   {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			from, to := w.Provider, w.quill
			if c.toProvider {
				from, to = to, from
			}
			if from.Send("alice", remit(to, from.ID(), 500, "")); c.senderAbandons {
				w.abandonNext(from)
			} else {
				to.Stopped = true
				w.steps(2)
				w.abandonNext(to)
			}
			w.steps(3)

			before := holds(to, "bob", from.ID())
			later := w.send(from, "alice", remit(to, from.ID(), 7, ""))
			w.steps(5)
			require.Equal(t, before+7, holds(to, "bob", from.ID()))
			require.Equal(t, transfer.Delivered, w.locate(later).Status)
		})
	}
}

func TestAConsumerThatAnAbandonedUpdateHaltsCanBeTakenOver(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 500, ""))
	w.Provider.Send("alice", provider.Delegate.With(provider.StakeChange{Validator: ledgertest.Validator(0), Amount: 100}))
	w.abandonNext(w.Provider)
	w.quill.Cut, w.tessel.Cut = true, true
	w.retire(w.quill)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	w.steps(5)
	w.send(w.Provider, "alice", remit(heir, chain.ProviderID, 7, ""))
	w.steps(5)
	require.EqualValues(t, 507, holds(heir, "bob", chain.ProviderID))
}

func TestATransferThatPrecedesTheFirstPacketAfterAnAbandonedBlockIsPaidOrReturned(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Send("alice", remit(w.Provider, w.quill.ID(), 500, ""))
	w.abandonNext(w.quill)
	w.quill.Cut = true
	before := w.quill.Balance("alice")
	namesake := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 7, ""))
	next := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 20, ""))
	require.Equal(t, transfer.InFlight, w.locate(namesake).Status)
	w.quill.Cut = false
	w.steps(5)
	require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "transfer_number_used"}, w.locate(namesake))
	require.Equal(t, transfer.Delivered, w.locate(next).Status)
	require.Equal(t, before-20, w.quill.Balance("alice"))
	require.EqualValues(t, 520, holds(w.Provider, "bob", w.quill.ID()))
	w.quill.Replay(func(uint64) bool { return true })
}

func TestATransferThatTheProviderQueuesRightAfterAnAbandonedBlockIsPaid(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 500, ""))
	w.abandonNext(w.Provider)
	w.quill.Cut = true
	later := w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 7, ""))
	w.quill.Cut = false
	w.steps(6)
	require.EqualValues(t, 507, holds(w.quill, "bob", chain.ProviderID))
	require.Equal(t, transfer.Delivered, w.locate(later).Status)
}

func TestAPlainStallReturnsNoTransfer(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	send := func() {
		w.quill.Send("alice", remit(w.Provider, w.quill.ID(), 1, ""))
		w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 1, ""))
		w.Step()
	}
	for range 5 {
		send()
		w.stall()
		send()
	}
	w.steps(5)
	require.EqualValues(t, 10, holds(w.Provider, "bob", w.quill.ID()))
	require.EqualValues(t, 10, holds(w.quill, "bob", chain.ProviderID))
}

func TestASuccessorSendsWhatItsPredecessorWithheld(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Cut = true
	w.stall()
	w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 7, ""))
	w.send(w.Provider, "alice", remit(w.quill, chain.ProviderID, 9, ""))
	w.retire(w.quill)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	w.steps(6)
	require.EqualValues(t, 7, holds(w.Provider, "bob", w.quill.ID()))
	require.EqualValues(t, 9, holds(heir, "bob", chain.ProviderID))
}

func (w *world) stall() { w.Now = w.Now.Add(5 * chain.Second) }

func TestWhatALedgerSendsBetweenAStallAndItsEndArrives(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.Pass(provider.Motion{Retire: new(w.quill.ID())})
	w.steps(3)
	w.quill.Cut = true
	w.stall()
	first := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 7, ""))
	last := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 20, ""))
	w.quill.Stopped, w.quill.Cut = true, false
	w.steps(5)
	require.EqualValues(t, 27, holds(w.Provider, "bob", w.quill.ID()))
	require.Equal(t, transfer.Delivered, w.locate(first).Status)
	require.Equal(t, transfer.Delivered, w.locate(last).Status)

	before := w.quill.Balance("alice")
	w.RunUntil(5*chain.Minute, func() bool { return w.line(w.quill.ID()).State == provider.StateRetired })
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	w.steps(6)
	require.Equal(t, before, heir.Balance("alice"), "the successor returns neither")
	require.EqualValues(t, 27, holds(w.Provider, "bob", w.quill.ID()))
}

func TestATransferIsPaidOnceIfTheBlocksThatReleasedItAreAbandoned(t *testing.T) {
	for name, toProvider := range map[string]bool{"a consumer's": true, "the provider's": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, chain.GuardedRules)
			from, to := w.Provider, w.quill
			if toProvider {
				from, to = to, from
			}
			w.quill.Cut = true
			w.stall()
			sent := w.send(from, "alice", remit(to, from.ID(), 500, ""))
			before, abandon := from.Balance("alice"), from.Mark()
			w.quill.Cut = false
			w.steps(4)
			from.Stopped = true
			w.steps(3)
			require.EqualValues(t, 500, holds(to, "bob", from.ID()))
			abandon()
			from.Stopped = false
			w.steps(6)
			require.Equal(t, before, from.Balance("alice"))
			require.EqualValues(t, 500, holds(to, "bob", from.ID()))
			require.Equal(t, transfer.Delivered, w.locate(sent).Status)
			w.send(from, "alice", remit(to, from.ID(), 7, ""))
			w.steps(5)
			require.EqualValues(t, 507, holds(to, "bob", from.ID()))
		})
	}
}

func TestASecondStallHidesNoUsedNumber(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Send("alice", remit(w.Provider, w.quill.ID(), 500, ""))
	w.abandonNext(w.quill)
	w.quill.Cut = true
	namesake := w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 7, ""))
	w.stall()
	w.send(w.quill, "alice", remit(w.Provider, w.quill.ID(), 20, ""))
	// The provider reads both before the ledger hears from it.
	w.quill.Stopped, w.quill.Cut = true, false
	w.steps(3)
	w.quill.Stopped = false
	w.steps(6)
	require.Equal(t, transfer.Returned, w.locate(namesake).Status)
	require.EqualValues(t, 520, holds(w.Provider, "bob", w.quill.ID()))
}

func TestTransfersGoOnWhileEveryBlockIsLate(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Send("alice", remit(w.Provider, w.quill.ID(), 1, ""))
	w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 1, ""))
	for range 8 {
		w.stall()
		w.Step()
	}
	require.EqualValues(t, 1, holds(w.Provider, "bob", w.quill.ID()))
	require.EqualValues(t, 1, holds(w.quill, "bob", chain.ProviderID))
}

func TestAFullPacketOfWithheldTransfersFitsItsLimit(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Cut = true
	w.stall()
	require.Zero(t, w.flood(w.quill, w.Provider, 4096, strings.Repeat("m", 32)))
	w.quill.Stopped, w.quill.Cut = true, false
	w.steps(6)
	require.EqualValues(t, 4096, holds(w.Provider, "bob", w.quill.ID()))
}
