package transfer_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func TestARefusedTransferPassesEveryLegAndComesBack(t *testing.T) {
	for memo, refusal := range map[string]string{"refuse": "unwanted", "panic": "application_panic"} {
		w := newWorld(t, 0)
		sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, memo))
		relay := func(from, to *ledgertest.Ledger, want transfer.Location) {
			require.Equal(t, want, w.locate(sent))
			from.Relay(to)
			require.NoError(t, to.MakeBlock())
		}
		relay(w.quill, w.Provider, transfer.Location{Status: transfer.InFlight, Leg: transfer.FromOrigin})
		relay(w.Provider, w.tessel, transfer.Location{Status: transfer.InFlight, Leg: transfer.ToDestination})
		require.Empty(t, w.tessel.Last().Events())
		relay(w.tessel, w.Provider, transfer.Location{Status: transfer.InFlight, Leg: transfer.FromDestination, Refusal: refusal})
		relay(w.Provider, w.quill, transfer.Location{Status: transfer.InFlight, Leg: transfer.ToOrigin, Refusal: refusal})
		require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: refusal}, w.locate(sent))
		require.EqualValues(t, ledgertest.Funds, w.quill.Balance("alice"))
		require.Zero(t, holds(w.tessel, "bob", w.quill.ID())+holds(w.tessel, "alice", w.quill.ID()))
	}
}

func TestAForeignAssetNeverLooksLikeTheLedgersOwn(t *testing.T) {
	w := newWorld(t, 0)
	sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, "order:7"))
	w.Step()
	bob := ledgertest.Address("bob")
	require.Equal(t, []chain.Event{
		{Kind: "asset:moved", From: chain.Abroad, To: bob, Amount: 25, Subject: "1"},
		{Kind: "asset:arrived", From: ledgertest.Address("alice"), To: bob, Amount: 25, Subject: "1:1:2:1:order:7"},
	}, w.tessel.Last().Events())
	require.EqualValues(t, ledgertest.Funds, w.tessel.Balance("bob"))
	require.Equal(t, transfer.Delivered, w.locate(sent).Status)
}

func TestAnApplicationCannotSpendWhatIsAbroad(t *testing.T) {
	w := newWorld(t, 0)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, ""))
	for _, theft := range []chain.Operation{
		drain.With(25),
		forge.With(app.Remittance{Ledger: w.tessel.ID(), To: ledgertest.Address("bob"), Asset: w.quill.ID(), Amount: 25}),
		forge.With(app.Remittance{Ledger: w.tessel.ID(), To: ledgertest.Address("bob"), Asset: chain.ProviderID, Amount: 25}),
	} {
		sent := w.quill.Send("alice", theft)
		w.Step()
		require.Equal(t, "not_allowed", sent.Failure)
	}
}

// Code that is compiled in can do more than its interface allows, so the provider keeps books of its own.
func TestTheProviderPassesOnNothingThatALedgerNeverHad(t *testing.T) {
	w := newWorld(t, 0)
	w.send(w.tessel, "alice", remit(w.quill, w.tessel.ID(), 10, ""))
	w.Run(3 * chain.Second)
	forged := func(asset chain.Asset, amount uint64, refusal string) chain.Transfer {
		return chain.Transfer{Origin: w.tessel.ID(), Destination: w.tessel.ID(), Asset: asset, Amount: amount, Refusal: refusal}
	}
	quill, tessel := w.quill.ID(), w.tessel.ID()
	w.Provider.Rehearse(func(c *app.Context) {
		transfer.Route(c, &transfer.Batch{Currency: quill, Supply: 100, Transfers: []chain.Transfer{
			forged(tessel, 11, ""), forged(tessel, 11, "lie"), forged(tessel, 6, ""), forged(tessel, 5, ""), forged(chain.ProviderID, 1, ""),
			forged(quill, 60, ""), forged(quill, 41, ""), forged(quill, 1<<64-59, ""), forged(quill, 40, ""),
		}})
		var passed []uint64
		for after := uint64(0); ; after++ {
			queued, found := transfer.Queued(c, tessel, after)
			if !found {
				break
			}
			require.Equal(t, quill, queued.Origin)
			passed = append(passed, queued.Amount)
		}
		require.Equal(t, []uint64{6, 60, 40}, passed)
		require.Equal(t, []transfer.Overdraft{{Ledger: quill, Name: "quill", Transfers: 6}}, transfer.Overdrafts(&c.View))
	})
}

func TestAnAlteredOrRepeatedProofMovesNothing(t *testing.T) {
	w := newWorld(t, 0)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, ""))
	genuine := w.quill.PacketFor(w.Provider)
	_, proof := genuine.Packet.SplitTransfers()
	require.NotEmpty(t, proof)
	for i := range proof {
		proof[i] ^= 1
		require.Error(t, w.Provider.Try(genuine))
		proof[i] ^= 1
	}
	w.Provider.Offer(genuine, genuine)
	require.NoError(t, w.Provider.MakeBlock())
	require.Len(t, w.Provider.Last().Body.Deliveries, 1)
	require.ErrorIs(t, w.Provider.Try(genuine), ledger.ErrRedundant)
	require.EqualValues(t, 1, w.line(w.tessel.ID()).Sent)
}

func TestAStalledDestinationCostsTheProviderOneQueue(t *testing.T) {
	t.Run("version 2", func(t *testing.T) { fillQueue(newWorld(t, chain.AssetRules), app.MaxWaiting, transfer.MaxQueued) })
	t.Run("version 3", func(t *testing.T) { fillQueue(newWorld(t, 0), app.ExitRoom/3, transfer.QueueRoom/2) })
}

// fillQueue takes how many transfers of one account may wait on their own ledger, and on the provider.
func fillQueue(w *world, waiting int, queued uint64) {
	t := w.t
	w.tessel.Stopped = true
	require.Equal(t, 1, w.flood(w.quill, w.tessel, waiting+chain.MaxOperations, ""))
	w.Run(20 * chain.Second)
	require.Zero(t, w.flood(w.quill, w.tessel, 6144, ""))
	w.Run(15 * chain.Second)
	line := w.line(w.tessel.ID())
	require.Equal(t, queued, line.Sent-line.Confirmed)
	require.Equal(t, ledgertest.Funds-queued, w.quill.Balance("alice"), "the rest came back")
	if w.Provider.Head().Rules >= chain.FairRules {
		other := w.send(w.Provider, "alice", remit(w.tessel, chain.ProviderID, 1, ""))
		require.Equal(t, transfer.ToDestination, w.locate(other).Leg, "another origin still has room")
	}

	w.tessel.Stopped = false
	w.Run(10 * chain.Second)
	require.Equal(t, queued, holds(w.tessel, "bob", w.quill.ID()))
	// The last confirmations go with the next acknowledgement.
	w.Run(chain.Minute)
	for _, prefix := range []string{"a/q/", "a/returning/"} {
		entries, _ := w.Provider.StateSize(prefix)
		require.Zero(t, entries, prefix)
	}
}

func TestAFloodDelaysNoUpdateEvidenceOrAcknowledgement(t *testing.T) {
	w := newWorld(t, 0)
	const flood = 10_000
	w.flood(w.quill, w.tessel, flood, "slow")
	w.quill.Offer(w.quill.DoubleSign("v6", 1))
	w.Step()
	w.Step()
	require.Less(t, w.line(w.quill.ID()).Received, uint64(flood))
	inbox, _ := w.Provider.Inbox(w.quill.ID())
	require.Equal(t, w.quill.Head().Height-1, inbox.Height)
	_, seated := w.tessel.Head().NextSigners.ByName("v6")
	require.False(t, seated)
	require.EqualValues(t, 2*12, holds(w.tessel, "bob", w.quill.ID()), "a slow application takes fewer in a block")
}

// From version 3 batches are larger, and a leader sheds those that do not fit.
func TestTheLargestBatchesOfAllConsumersFitOneProviderBlock(t *testing.T) {
	const certificate = 11 << 10
	for _, memo := range []string{"", strings.Repeat("m", chain.MaxTransferMemo)} {
		w := newWorld(t, chain.AssetRules)
		w.flood(w.quill, w.tessel, 1024, memo)
		require.Less(t, len(codec.Encode(w.quill.PacketFor(w.Provider)))+certificate, chain.MaxBlockDeliveryBytes/(chain.MaxLedgers-1))
	}
}

func TestALedgerThatHasStoppedIsReadToItsEnd(t *testing.T) {
	w := newWorld(t, 0)
	w.flood(w.quill, w.tessel, 10_000, "")
	w.quill.Stopped = true
	w.Run(5 * chain.Second)
	require.EqualValues(t, 10_000, holds(w.tessel, "bob", w.quill.ID()))
}

func TestAFullLedgerLetsFundsOutAndTakesNoNewBalance(t *testing.T) {
	w := newWorld(t, 0)
	launch := w.NewLedger("small")
	launch.StateTerms.LimitMiB = 1
	small := w.LaunchAs(launch)
	w.send(w.quill, "alice", remit(small, w.quill.ID(), 10, ""))
	var last *ledgertest.Sent
	for i := range 12_000 {
		last = small.Send("alice", payments.Pay.With(payments.Payment{To: chain.ReservedAddress(strconv.Itoa(i)), Amount: 1}))
		if i == 0 {
			w.Step()
		}
	}
	w.Step()
	require.Equal(t, "state_full", last.Failure)

	known, unknown := w.send(w.quill, "alice", remit(small, w.quill.ID(), 5, "")), w.send(w.tessel, "alice", remit(small, w.tessel.ID(), 5, ""))
	out := w.send(small, "bob", remit(w.tessel, w.quill.ID(), 15, ""))
	back := w.send(small, "bob", remit(w.tessel, small.ID(), 1, "refuse"))
	w.Run(3 * chain.Second)
	require.Equal(t, transfer.Delivered, w.locate(known).Status)
	require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "state_full"}, w.locate(unknown))
	require.Equal(t, transfer.Delivered, w.locate(out).Status)
	require.Equal(t, transfer.Returned, w.locate(back).Status)
}

func TestLedgersMoveToTransfersOneByOne(t *testing.T) {
	w := newWorld(t, chain.FirstRules)
	w.quill.MoveTo = chain.AssetRules
	w.Step()
	sent := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, ""))
	for _, next := range []*ledgertest.Ledger{w.Provider, w.tessel} {
		w.Run(40 * chain.Second)
		require.Equal(t, transfer.InFlight, w.locate(sent).Status)
		next.MoveTo = chain.AssetRules
	}
	w.Run(3 * chain.Second)
	require.EqualValues(t, 25, holds(w.tessel, "bob", w.quill.ID()))
}

func TestARetiringLedgerReturnsWhatWasOnItsWayAndLetsFundsOut(t *testing.T) {
	w := newWorld(t, 0)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 10, ""))
	w.Step()
	w.tessel.Cut = true
	queued := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, ""))
	w.Pass(provider.Motion{Retire: new(w.tessel.ID())})
	w.tessel.Cut = false
	late := w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 5, ""))
	w.send(w.tessel, "bob", remit(w.quill, w.quill.ID(), 10, ""))
	w.Run(3 * chain.Second)
	for _, sent := range []chain.Transfer{queued, late} {
		require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "destination_not_running"}, w.locate(sent))
	}
	require.Zero(t, w.line(w.quill.ID()).Abroad)
}

func TestOneSuccessorTakesOverAllThatADeadLedgerHeld(t *testing.T) {
	w := newWorld(t, 0)
	quill, tessel := w.quill.ID(), w.tessel.ID()
	w.send(w.quill, "alice", remit(w.tessel, quill, 10, ""))
	w.Step()
	stale := w.NewSuccessor("stale", w.tessel)
	w.send(w.tessel, "bob", remit(w.quill, quill, 4, ""))
	w.send(w.tessel, "alice", remit(w.quill, tessel, 7, ""))
	w.Step()
	w.tessel.Cut = true
	unread := w.send(w.tessel, "alice", remit(w.quill, tessel, 100, ""))
	inDoubt := w.send(w.quill, "alice", remit(w.tessel, quill, 20, ""))
	w.tessel.Stopped = true
	launch := w.NewSuccessor("heir", w.tessel)
	require.Equal(t, "not_allowed", w.Attempt("alice", provider.Launch.With(launch)))
	w.retire(w.tessel)
	require.Equal(t, transfer.InFlight, w.locate(inDoubt).Status, "nothing proves that it was not delivered")
	require.Equal(t, "stale_succession", w.Attempt("alice", provider.Launch.With(stale)), "bob could send his 4 again")

	heir := w.LaunchAs(launch)
	launch.Name = "second"
	require.Equal(t, "not_allowed", w.Attempt("alice", provider.Launch.With(launch)))
	w.Run(3 * chain.Second)
	require.Equal(t, transfer.Delivered, w.locate(unread).Status)
	require.EqualValues(t, 10-4+20, holds(heir, "bob", quill))
	w.send(w.quill, "bob", remit(heir, tessel, 107, ""))
	w.Step()
	require.EqualValues(t, ledgertest.Funds+107, heir.Balance("bob"), "the old currency is the successor's own")
}

func TestOfTwoSuccessorsThatAreApprovedTogetherOneLapses(t *testing.T) {
	w := newWorld(t, 0)
	w.retire(w.tessel)
	for _, name := range []string{"first", "second"} {
		w.Do("alice", provider.Launch.With(w.NewSuccessor(name, w.tessel)))
	}
	for _, id := range []chain.LedgerID{3, 4} {
		w.SendFromEach(func(v string) chain.Operation {
			return provider.Approve.With(provider.Approval{Validator: v, Ledger: id})
		})
	}
	w.Step()
	require.Len(t, w.Consumers, 3)
	require.Contains(t, w.Provider.Last().Events(), chain.Event{Kind: provider.EventLapsed, Subject: "second"})
}

// Once it has lapsed its id means nothing, so a transfer that it had passed to its rival could never be traced.
func TestATransferToAForestalledSuccessorComesBack(t *testing.T) {
	w := newWorld(t, 0)
	w.retire(w.tessel)
	w.Do("alice", provider.Launch.With(w.NewSuccessor("first", w.tessel)))
	w.LaunchAs(w.NewSuccessor("second", w.tessel))
	sent := w.send(w.Provider, "alice", app.SendTransfer.With(app.Remittance{Ledger: 3, To: ledgertest.Address("bob"), Amount: 5}))
	w.Run(5 * chain.Second)
	require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "destination_not_running"}, w.locate(sent))
}

func TestAFirstStateThatClaimsALineByItselfGetsNoneOfItsTransfers(t *testing.T) {
	w := newWorld(t, 0)
	launch := w.NewSuccessor("impostor", w.tessel)
	launch.Succession = chain.Succession{}
	impostor := w.LaunchAs(launch)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 25, ""))
	w.send(impostor, "alice", remit(w.quill, w.tessel.ID(), 25, ""))
	w.Run(5 * chain.Second)
	require.Zero(t, holds(impostor, "bob", w.quill.ID())+holds(w.quill, "bob", w.tessel.ID()))
	require.EqualValues(t, 25, holds(w.tessel, "bob", w.quill.ID()))
}

// BenchmarkPacketOfTransfers is what one consumer's packet costs the provider, with seven signatures.
func BenchmarkPacketOfTransfers(b *testing.B) {
	for name, count := range map[string]int{"16": 16, "96": 96, "512": 512, "4096": 4096} {
		b.Run(name, func(b *testing.B) {
			w := newWorld(b, 0)
			w.flood(w.quill, w.tessel, count, "")
			packet := w.quill.PacketFor(w.Provider)
			for b.Loop() {
				require.NoError(b, w.Provider.Try(packet))
			}
			b.ReportMetric(float64(len(codec.Encode(packet))), "bytes")
		})
	}
}
