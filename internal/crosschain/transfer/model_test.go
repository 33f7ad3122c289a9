package transfer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/ledger/ledgertest"
)

var seeds = flag.Uint64("seeds", 8, "how many seeds the property test runs")

var users = []string{"alice", "bob", "carol"}

type purse struct {
	line    chain.Asset
	account chain.Address
	asset   chain.Asset
}

// An order is what a user signed: a transfer, or with no Ledger to go to a payment.
type order struct {
	app.Remittance
	isPayment bool
	from      chain.Address
}

// A story drives a network at random. Its purses are a model with no queues, packets or books: it works
// out from what users signed what each must hold, and takes from the ledgers only when a transfer ends.
type story struct {
	*world
	rng    *rand.Rand
	purses map[purse]uint64
	orders map[chain.TxID]order
	// sent has every transfer as its sender meant it, and status how it stands.
	sent   []chain.Transfer
	status map[app.TransferID]string
	// mayRefuse holds the ids of ledgers that were not running at some time.
	mayRefuse map[chain.LedgerID]bool
	lines     map[chain.LedgerID]chain.Asset
	accounts  []*assetmodel.Account
	observed  map[chain.LedgerID]int
	// lost holds packets that a relay may still bring, any number of times.
	lost    map[*ledgertest.Ledger][]*chain.Delivery
	reached map[string]int
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (s *story) chance(p float64) bool { return s.rng.Float64() < p }

func stateOf(l *ledgertest.Ledger) (state *assetmodel.State) {
	l.Read(app.Namespace, func(v *app.View) { state = assetmodel.Read(v) })
	return state
}

// meet starts to follow the ledgers that have launched, before their first block.
func (s *story) meet() {
	for _, l := range s.ledgers()[len(s.accounts):] {
		s.accounts = append(s.accounts, assetmodel.NewAccount(l.ID(), stateOf(l)))
		if _, isSuccessor := s.lines[l.ID()]; isSuccessor {
			continue
		}
		s.lines[l.ID()] = l.ID()
		for _, user := range users {
			s.purses[purse{l.ID(), ledgertest.Address(user), l.ID()}] = ledgertest.Funds
		}
	}
}

func (s *story) trade() {
	all := s.ledgers()
	from, user := pick(s.rng, all...), pick(s.rng, users...)
	o := order{from: ledgertest.Address(user), isPayment: s.chance(0.15), Remittance: app.Remittance{
		Ledger: chain.LedgerID(s.rng.IntN(len(all) + 1)), To: ledgertest.Address(pick(s.rng, users...)),
		Asset: s.lines[pick(s.rng, from, pick(s.rng, all...)).ID()], Memo: pick(s.rng, "", "", "", "slow", "refuse", "panic"),
	}}
	held := s.purses[purse{s.lines[from.ID()], o.from, o.Asset}]
	o.Amount = max(1, pick(s.rng, held, held+1, held/2, s.rng.Uint64N(100), s.rng.Uint64N(100)))
	operation := app.SendTransfer.With(o.Remittance)
	if o.isPayment {
		operation = app.PayAsset.With(app.AssetPayment{To: o.To, Asset: o.Asset, Amount: o.Amount})
	} else if line, known := s.lines[o.Ledger]; !known {
		s.mayRefuse[o.Ledger] = true
	} else if line == s.lines[from.ID()] {
		return
	}
	s.orders[from.Send(user, operation).Tx.ID] = o
}

// relay loses half of the packets, and brings old ones in any order.
func (s *story) relay(from, to *ledgertest.Ledger) {
	if packet := from.PacketFor(to); packet != nil {
		if s.lost[to] = append(s.lost[to], packet); s.chance(0.5) {
			to.Offer(packet)
		}
	}
	for held := s.lost[to]; len(held) > 0 && s.chance(0.5); {
		to.Offer(pick(s.rng, held[max(0, len(held)-12):]...))
	}
}

// govern launches, retires, succeeds or slashes. It needs a provider that runs.
func (s *story) govern() {
	s.Provider.Stopped = false
	l := pick(s.rng, s.Consumers...)
	switch line := s.line(l.ID()); {
	case line.State == provider.StateRetired:
		s.succeed(s.heir(l.ID()))
	case len(s.Consumers) < 4 && s.chance(0.4):
		s.Launch(fmt.Sprint("new", len(s.Consumers)))
	case s.chance(0.3) && s.reached["slash"] < 2:
		s.Provider.Offer(s.Provider.DoubleSign(ledgertest.Validator(6-s.reached["slash"]), s.Provider.Head().Height))
		s.Step()
		s.reached["slash"]++
	case s.chance(0.5):
		s.mayRefuse[line.Currency] = true
		s.Pass(provider.Motion{Retire: &line.Heir})
	}
}

func (s *story) succeed(predecessor *ledgertest.Ledger) {
	s.check()
	predecessor.Stopped = true
	heir := s.LaunchAs(s.NewSuccessor(fmt.Sprint("heir", len(s.Consumers)), predecessor))
	s.lines[heir.ID()] = s.lines[predecessor.ID()]
	s.meet()
	s.reached["successor"]++
}

func (s *story) step() {
	for range s.rng.IntN(6) {
		s.trade()
	}
	for _, l := range s.ledgers() {
		if s.chance(0.03) || l.Stopped && s.chance(0.05) {
			l.Stopped = !l.Stopped || s.heir(l.ID()) != l
		}
		if s.chance(0.01) {
			l.Restart()
		}
		if s.chance(0.1) {
			l.MoveTo = chain.NewestRules
		}
		if l.Cut = true; l != s.Provider {
			s.relay(l, s.Provider)
			s.relay(s.Provider, l)
		}
	}
	if s.chance(0.04) && s.Provider.Head().Rules == chain.NewestRules && !slices.ContainsFunc(s.Consumers, isOnFirstRules) {
		s.govern()
	} else {
		s.Step()
	}
	s.check()
}

func isOnFirstRules(l *ledgertest.Ledger) bool { return l.Head().Rules == chain.FirstRules }

// check takes the new blocks through both models, and holds every state against them.
func (s *story) check() {
	s.meet()
	var fresh []*ledgertest.Block
	for _, l := range s.ledgers() {
		fresh, s.observed[l.ID()] = append(fresh, l.Blocks[s.observed[l.ID()]:]...), len(l.Blocks)
	}
	slices.SortStableFunc(fresh, func(a, b *ledgertest.Block) int { return int(a.Header.Time) - int(b.Header.Time) })
	for _, block := range fresh {
		s.follow(block)
	}
	var states []*assetmodel.State
	var hubs []*assetmodel.Hub
	for _, l := range s.ledgers() {
		if s.heir(l.ID()) != l {
			continue
		}
		for _, user := range users {
			for _, asset := range s.lines {
				require.Equal(s.t, s.purses[purse{s.lines[l.ID()], ledgertest.Address(user), asset}], holds(l, user, asset), "%s on %d, of %d", user, l.ID(), asset)
			}
		}
		s.Provider.Read(app.Namespace, func(v *app.View) {
			hub, err := assetmodel.ReadHub(v, s.lines[l.ID()])
			require.NoError(s.t, err)
			states, hubs = append(states, stateOf(l)), append(hubs, hub)
		})
	}
	balance, err := assetmodel.Reconcile(s.accounts, true)
	require.NoError(s.t, err)
	require.NoError(s.t, balance.CheckQueues(states, hubs))
	for range min(len(s.sent), 20) {
		t := pick(s.rng, pick(s.rng, s.sent...), pick(s.rng, s.sent[max(0, len(s.sent)-30):]...))
		require.Equal(s.t, s.status[app.TransferID{Origin: t.Origin, Number: t.Number}], s.locate(t).Status)
	}
}

func (s *story) follow(block *ledgertest.Block) {
	id, events := block.Header.Ledger, []chain.Event(nil)
	for _, result := range block.Results {
		events = append(events, result.Events...)
		if o, isOurs := s.orders[result.Tx]; isOurs {
			s.apply(s.lines[id], o, &result)
		}
	}
	s.end(id, block.Events())
	_, err := s.accounts[id].Observe(block.Header.Time, events)
	require.NoError(s.t, err)
}

func (s *story) apply(line chain.Asset, o order, result *chain.Result) {
	source := purse{line, o.from, o.Asset}
	if s.purses[source] < o.Amount {
		require.Equal(s.t, "insufficient_funds", result.Failure)
		return
	}
	require.Empty(s.t, result.Failure)
	if s.purses[source] -= o.Amount; o.isPayment {
		s.purses[purse{line, o.To, o.Asset}] += o.Amount
		return
	}
	numbered, _ := chain.TransferOf(result.Events[1])
	s.sent = append(s.sent, chain.Transfer{
		Origin: line, Number: numbered.Number, Destination: o.Ledger, Asset: o.Asset, From: o.from, To: o.To, Amount: o.Amount, Memo: o.Memo,
	})
	s.status[app.TransferID{Origin: line, Number: numbered.Number}] = transfer.InFlight
}

func (s *story) end(on chain.LedgerID, events []chain.Event) {
	for _, event := range events {
		told, described := chain.TransferOf(event)
		if !described {
			continue
		}
		id := app.TransferID{Origin: told.Origin, Number: told.Number}
		require.Equal(s.t, transfer.InFlight, s.status[id], "%s of %v", event.Kind, id)
		t := s.sent[slices.IndexFunc(s.sent, func(t chain.Transfer) bool { return t.Origin == id.Origin && t.Number == id.Number })]
		isUnwanted := (t.Memo == "refuse" || t.Memo == "panic") && t.Destination != chain.ProviderID
		if event.Kind == chain.EventArrived {
			require.False(s.t, isUnwanted)
			s.purses[purse{s.lines[t.Destination], t.To, t.Asset}] += t.Amount
			s.status[id] = transfer.Delivered
		} else {
			isEarly := told.Refusal == "destination_on_first_rules" && s.ledgers()[t.Destination].Genesis.Rules < chain.AssetRules
			require.True(s.t, isUnwanted || isEarly || s.mayRefuse[t.Destination] || s.mayRefuse[s.lines[t.Destination]], "%+v came back to %d", told, on)
			s.purses[purse{t.Origin, t.From, t.Asset}] += t.Amount
			s.status[id] = transfer.Returned
		}
		s.reached[s.status[id]+" "+told.Refusal]++
	}
}

// settle mends everything and gives each retired ledger a successor, after which nothing may be in flight.
func (s *story) settle() {
	for quiet := 0; quiet < 20; quiet++ {
		for _, l := range s.ledgers() {
			l.Cut, l.Stopped, l.MoveTo = false, s.heir(l.ID()) != l, chain.NewestRules
		}
		for _, l := range s.Consumers {
			if line := s.line(l.ID()); line.State != provider.StateRunning {
				if quiet = 0; line.State == provider.StateRetired {
					s.succeed(s.heir(l.ID()))
				}
			}
		}
		s.Step()
		s.check()
	}
	for id, status := range s.status {
		require.NotEqual(s.t, transfer.InFlight, status, id)
	}
}

func TestLedgersAgreeWithAModelThroughLossyRelaysOutagesAndRetirements(t *testing.T) {
	reached := map[string]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &story{
				world: newWorld(t, uint32(1+seed%3)), rng: rand.New(rand.NewPCG(seed, 16)), reached: map[string]int{},
				purses: map[purse]uint64{}, orders: map[chain.TxID]order{}, status: map[app.TransferID]string{},
				mayRefuse: map[chain.LedgerID]bool{}, lines: map[chain.LedgerID]chain.Asset{},
				observed: map[chain.LedgerID]int{}, lost: map[*ledgertest.Ledger][]*chain.Delivery{},
			}
			s.check()
			for range 300 {
				s.step()
			}
			s.settle()
			for _, l := range s.ledgers() {
				l.Replay(func(height uint64) bool { return height%97 == 0 })
			}
			for what, count := range s.reached {
				reached[what] += count
			}
		})
	}
	t.Log(reached)
	for _, what := range []string{"slash", "successor", "delivered ", "returned unwanted", "returned destination_not_running"} {
		require.NotZero(t, reached[what], what)
	}
}
