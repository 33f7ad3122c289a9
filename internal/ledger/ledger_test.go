package ledger_test

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// A pair is a leader's machine and a voter's, on one consumer with a fee of 1 and a long lease.
type pair struct {
	t             testing.TB
	genesis       *chain.Genesis
	leader, voter *ledger.Machine
	now           chain.Time
	commit        *chain.Certificate
}

var alice, bob = ledgertest.Key("alice"), ledgertest.Key("bob")

func newPair(t testing.TB) *pair { return newPairOf(t, payments.Application) }

func newPairOf(t testing.TB, application *app.Application) *pair {
	return newWatchedPair(t, application, nil)
}

func newWatchedPair(t testing.TB, application *app.Application, watch *ledger.Watch) *pair {
	rules := ledger.Rules{Role: consumer.NewRole(), Application: application, Watch: watch}
	p := &pair{t: t, now: ledgertest.Epoch, genesis: &chain.Genesis{
		Domain: chain.Domain{Network: chain.Hash{1}, Ledger: 1}, Name: "quill", Time: ledgertest.Epoch,
		Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: "payments", Version: 1, Fee: 1},
		Validators: []chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public(), Operator: ledgertest.Address("v0")}},
	}}
	for _, machine := range []**ledger.Machine{&p.leader, &p.voter} {
		tree := state.New()
		draft := tree.Draft()
		require.NoError(t, app.Fund(draft, alice.Address(), 1_000_000))
		p.genesis.FirstState = draft.Root()
		draft.Commit()
		var err error
		*machine, err = ledger.Start(rules, p.genesis, tree)
		require.NoError(t, err)
	}
	return p
}

func (p *pair) pay(from chain.PrivateKey, to chain.Address, amount uint64, change ...func(*chain.TxBody)) *chain.Tx {
	body := chain.TxBody{
		Ledger: 1, MaxFee: 5, Guard: chain.Guard{Expiry: p.now.Add(chain.MaxTxLifetime), Salt: rand.Uint32()},
		Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: to, Amount: amount})},
	}
	for _, each := range change {
		each(&body)
	}
	tx, err := chain.SignTx(p.genesis.Network, from, body)
	require.NoError(p.t, err)
	return tx
}

func after(first *chain.Tx) func(*chain.TxBody) { return func(b *chain.TxBody) { b.After = &first.ID } }

func (p *pair) build(txs ...*chain.Tx) *ledger.Executed {
	p.now = p.now.Add(chain.Second)
	built, err := p.leader.Build(ledger.Offer{Time: p.now, Leader: "v0", Attendance: p.commit, Txs: txs})
	require.NoError(p.t, err)
	return built
}

func (p *pair) finalize(built, executed *ledger.Executed) {
	p.commit = new(ledgertest.Certify(&built.Block.Header, p.leader.Head().NextSigners).Certificate)
	p.leader.Commit(built)
	p.voter.Commit(executed)
}

// block makes a final block, and returns the failure code of each transaction that it holds.
func (p *pair) block(txs ...*chain.Tx) map[chain.TxID]string {
	built := p.build(txs...)
	executed, err := p.voter.Execute(built.Block)
	require.NoError(p.t, err)
	p.finalize(built, executed)
	outcomes := map[chain.TxID]string{}
	for _, raw := range executed.Results[:len(executed.Results)-1] {
		result, err := codec.Decode[chain.Result](raw)
		require.NoError(p.t, err)
		outcomes[result.Tx] = result.Failure
	}
	return outcomes
}

func (p *pair) balance(account chain.Address) uint64 {
	version := p.voter.Pin()
	defer version.Release()
	return app.NewView(version, app.Namespace, app.Moment{}).Balance(account)
}

func TestAFailedTransactionChangesNothingButTheFee(t *testing.T) {
	p := newPair(t)
	tx := p.pay(alice, bob.Address(), 10, func(b *chain.TxBody) {
		b.Operations = append(b.Operations, payments.Pay.With(payments.Payment{To: bob.Address(), Amount: chain.MaxAmount}))
	})
	require.Equal(t, map[chain.TxID]string{tx.ID: "insufficient_funds"}, p.block(tx))
	require.Equal(t, []uint64{999_999, 0, 1}, []uint64{p.balance(alice.Address()), p.balance(bob.Address()), p.balance(ledgertest.Address("v0"))})
}

func TestATransactionAppliesOnceUntilItExpiresAndIsThenForgotten(t *testing.T) {
	p := newPair(t)
	tx := p.pay(alice, bob.Address(), 10)
	require.Len(t, p.block(tx, tx), 1)
	for range 125 {
		require.Empty(t, p.block(tx))
	}
	require.Equal(t, uint64(10), p.balance(bob.Address()))
	require.False(t, p.voter.Saved(tx.ID))
}

func TestAfterWaitsForTheEarlierTransactionAndSharesItsFailure(t *testing.T) {
	p := newPair(t)
	funds := p.pay(alice, bob.Address(), 10)
	spends := p.pay(bob, alice.Address(), 5, after(funds))
	fails := p.pay(alice, bob.Address(), chain.MaxAmount)
	follows := p.pay(alice, bob.Address(), 1, after(fails))
	require.Empty(t, p.block(spends, follows))
	require.Equal(t, map[chain.TxID]string{funds.ID: "", spends.ID: "", fails.ID: "insufficient_funds"}, p.block(funds, spends, fails))
	require.Equal(t, map[chain.TxID]string{follows.ID: "earlier_transaction_failed"}, p.block(follows))
}

func TestWhatALeaderLeavesOutAVoterRefuses(t *testing.T) {
	p := newPair(t)
	saved := p.pay(alice, bob.Address(), 1)
	p.block(saved)
	with := func(change func(*chain.TxBody)) *chain.Tx { return p.pay(alice, bob.Address(), 1, change) }
	for cause, tx := range map[string]*chain.Tx{
		"already saved":  saved,
		"another ledger": with(func(b *chain.TxBody) { b.Ledger = 2 }),
		"has expired":    with(func(b *chain.TxBody) { b.Guard.Expiry = p.now }),
		"too far ahead":  with(func(b *chain.TxBody) { b.Guard.Expiry = p.now.Add(chain.Hour) }),
		"fee cannot":     with(func(b *chain.TxBody) { b.MaxFee = 0 }),
		"no operation":   with(func(b *chain.TxBody) { b.Operations[0].Kind = "mint" }),
		"not between":    p.pay(alice, bob.Address(), 0),
		"is unknown":     p.pay(ledgertest.Key("stranger"), bob.Address(), 1),
	} {
		built := p.build(tx)
		require.Zero(t, built.Block.Header.TxCount, cause)
		block := *built.Block
		block.Body = (&chain.Body{Attendance: p.commit, Txs: [][]byte{tx.Raw}}).Encode()
		_, err := p.voter.Execute(&block)
		require.ErrorContains(t, err, cause)
	}
}

func TestAHeaderMustStateWhatRunningItsBlockGives(t *testing.T) {
	p := newPair(t)
	p.block()
	built := p.build(p.pay(alice, bob.Address(), 1))
	for _, alter := range []func(*chain.Header){
		func(h *chain.Header) { h.State[0]++ }, func(h *chain.Header) { h.Results[0]++ },
		func(h *chain.Header) { h.NextSigners[0]++ }, func(h *chain.Header) { h.MaturedThrough++ },
		func(h *chain.Header) { h.ProviderHeight++ }, func(h *chain.Header) { h.Height++ },
	} {
		block := *built.Block
		alter(&block.Header)
		_, err := p.voter.Execute(&block)
		require.ErrorIs(t, err, ledger.ErrDiverged)
	}
}

func TestAHandlerThatOverwritesItsContextHarmsNoOtherTransaction(t *testing.T) {
	overwrite := app.NewOperation("overwrite", func(c *app.Context, _ struct{}) error { *c = app.Context{}; return nil })
	p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{payments.Pay, overwrite}})
	first := p.pay(alice, bob.Address(), 1, func(b *chain.TxBody) { b.Operations[0] = overwrite.With(struct{}{}) })
	second := p.pay(alice, bob.Address(), 10)
	require.Equal(t, map[chain.TxID]string{first.ID: "", second.ID: ""}, p.block(first, second))
	require.Equal(t, uint64(10), p.balance(bob.Address()))
}

func TestAFaultyHintChangesNoResult(t *testing.T) {
	for name, hint := range map[string]func(*app.Hints, chain.Address){
		"panics":     func(*app.Hints, chain.Address) { panic("oops") },
		"overwrites": func(h *app.Hints, _ chain.Address) { *h = app.Hints{} },
		"never ends": func(h *app.Hints, to chain.Address) {
			for {
				h.Account(to)
			}
		},
	} {
		tip := app.NewOperation("tip", func(c *app.Context, to chain.Address) error { return c.Transfer(c.Sender, to, 1) }).Touching(hint)
		p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{payments.Pay, tip}})
		first := p.pay(alice, bob.Address(), 1, func(b *chain.TxBody) { b.Operations[0] = tip.With(bob.Address()) })
		second := p.pay(alice, bob.Address(), 10)
		require.Equal(t, map[chain.TxID]string{first.ID: "", second.ID: ""}, p.block(first, second), name)
		require.Equal(t, uint64(11), p.balance(bob.Address()), name)
	}
}

func TestABuildersOperationRunsWithoutAllocating(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes sync.Pool drop what it is given")
	}
	type seat struct {
		Row    string
		Number uint16
	}
	type booking struct {
		Holder chain.Address
		Class  string `max:"16"`
		Times  uint64
	}
	bookings := app.NewMap[seat, booking]("bookings")
	book := app.NewOperation("book", func(c *app.Context, s seat) error {
		held, _ := bookings.Get(c, s)
		bookings.Set(c, s, booking{c.Sender, "first", held.Times + 1})
		c.Emit(chain.Event{Kind: "booked", From: c.Sender, Subject: s.Row})
		return c.Transfer(c.Sender, bob.Address(), 1)
	}).Touching(bookings.Hint)
	p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{book}})
	const txs = 10_000
	built := p.build(p.unsigned(txs, book.With(seat{"stalls", 7}))...)
	require.Len(t, built.Body.Txs, txs)
	allocations := testing.AllocsPerRun(3, func() {
		executed, err := p.voter.Execute(built.Block)
		require.NoError(t, err)
		executed.Discard()
	})
	require.Less(t, allocations, txs/20.0)
}
