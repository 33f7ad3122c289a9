package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// A blob is a value of so many bytes under a key. Of none, it is deleted.
type blob struct{ Key, Bytes uint32 }

var blobs = app.NewMap[uint32, []byte]("blob")

func putBlob(c *app.Context, b blob) error {
	if b.Bytes == 0 {
		blobs.Delete(c, b.Key)
	} else {
		blobs.Set(c, b.Key, make([]byte, b.Bytes))
	}
	return nil
}

var put, putVital = app.NewOperation("put", putBlob), app.NewOperation("vital", putBlob).Vital()

// padded makes a transaction large.
type padded struct {
	Blob    blob
	Padding []byte `max:"8192"`
}

var putPadded = app.NewOperation("padded", func(c *app.Context, p padded) error { return putBlob(c, p.Blob) })

func newBoundedPair(t *testing.T, terms chain.StateTerms, everyBlock func(*app.Context) error) *pair {
	return newPairUnder(t, chain.AssetRules, terms, everyBlock)
}

func newPairUnder(t *testing.T, rules uint32, terms chain.StateTerms, everyBlock func(*app.Context) error) *pair {
	application := &app.Application{Version: 1, Operations: []app.AnyOperation{payments.Pay, put, putVital, putPadded, lending.Deposit, lending.Borrow, lending.Repay}, EveryBlock: everyBlock}
	return newPairRunning(t, rules, terms, application)
}

func newPairRunning(t testing.TB, rules uint32, terms chain.StateTerms, application *app.Application) *pair {
	p := newPair(t)
	p.genesis.Rules, p.genesis.StateTerms = rules, terms
	for _, machine := range []**ledger.Machine{&p.leader, &p.voter} {
		tree := state.New()
		draft := tree.Draft()
		require.NoError(t, app.Fund(draft, alice.Address(), 1_000_000))
		require.NoError(t, app.Fund(draft, bob.Address(), 1))
		require.NoError(t, lending.SetTerms(draft, lending.Terms{Limit: chain.Whole, Rate: chain.Percent, Treasury: chain.Address{9}}))
		p.genesis.FirstState = draft.Root()
		draft.Commit()
		var err error
		*machine, err = ledger.Start(ledger.Rules{Role: consumer.NewRole(), Application: application}, p.genesis, tree)
		require.NoError(t, err)
	}
	return p
}

// failureOf saves one transaction of alice, whose MaxFee is 5.
func (p *pair) failureOf(operations ...chain.Operation) string {
	tx := p.pay(alice, bob.Address(), 1, func(b *chain.TxBody) { b.Operations = operations })
	failure, saved := p.block(tx)[tx.ID]
	require.True(p.t, saved)
	requireSizeIsExact(p.t, p.voter)
	return failure
}

func requireSizeIsExact(t require.TestingT, machine *ledger.Machine) {
	version := machine.Pin()
	defer version.Release()
	var size int64
	for key, value, found := version.Seek(nil, nil); found; key, value, found = version.Seek(nil, append(bytes.Clone(key), 0)) {
		// Only the bank's and the provider's own entries may count for less than they take, and only under the newer rules.
		at := machine.Head().Moment()
		mayBeRecord := at.Rules >= chain.WideRules && (bytes.HasPrefix(key, []byte(app.BankNamespace)) || at.Ledger == chain.ProviderID)
		switch {
		case bytes.HasPrefix(key, []byte("l/")):
		case mayBeRecord:
			size += app.CountedSize(at, key, value)
		default:
			size += app.EntrySize(len(key), len(value))
		}
	}
	require.EqualValues(t, size, machine.Head().Room.Size)
}

func TestAFullLedgerRefusesGrowthAndRunsOn(t *testing.T) {
	p := newBoundedPair(t, chain.StateTerms{LimitMiB: 1}, nil)
	for key := range uint32(2) {
		require.Empty(t, p.failureOf(put.With(blob{key, 500_000})))
	}
	require.Equal(t, "state_full", p.failureOf(put.With(blob{2, 50_000})))
	require.Empty(t, p.failureOf(putVital.With(blob{2, 50_000})))
	require.Equal(t, "state_full", p.failureOf(putVital.With(blob{3, 1}), put.With(blob{4, 1})))

	require.Equal(t, "state_full", p.failureOf(payments.Pay.With(payments.Payment{To: chain.Address{7}, Amount: 1})))
	require.Empty(t, p.failureOf(payments.Pay.With(payments.Payment{To: bob.Address(), Amount: 100_000})))
	require.Empty(t, p.failureOf(put.With(blob{0, 500_010})), "a small change")
	require.Empty(t, p.failureOf(put.With(blob{0, 0}), put.With(blob{5, 500_000})), "an exchange")

	require.Empty(t, p.failureOf(putVital.With(blob{3, 70_000})))
	require.Equal(t, "state_full", p.failureOf(put.With(blob{1, 500_010})), "a small change past the reserve")
	require.Empty(t, p.failureOf(put.With(blob{1, 0})))
	require.Empty(t, p.failureOf(put.With(blob{6, 1000})))
}

func TestEveryBlockCannotGrowTheStatePastTheReserve(t *testing.T) {
	p := newBoundedPair(t, chain.StateTerms{LimitMiB: 1}, func(c *app.Context) error { return putBlob(c, blob{uint32(c.Height), 100_000}) })
	for range 20 {
		p.block()
	}
	requireSizeIsExact(t, p.voter)
	require.InDelta(t, 1_100_000, p.voter.Head().Room.Size, 10_000)
}

func TestEachWholeKiBOfGrowthIsPaidForWithinTheMaxFee(t *testing.T) {
	p := newBoundedPair(t, chain.StateTerms{Price: 2}, nil)
	require.Empty(t, p.failureOf(put.With(blob{1, 900})))
	require.EqualValues(t, 1_000_000-1, p.balance(alice.Address()))
	require.Empty(t, p.failureOf(put.With(blob{2, 2048})))
	require.EqualValues(t, 1_000_000-2-4, p.balance(alice.Address()))
	require.Equal(t, "state_costs_over_max_fee", p.failureOf(put.With(blob{3, 3072})))
	require.EqualValues(t, 1_000_000-3-4, p.balance(alice.Address()))
}

func TestALedgerFromTheFirstRulesGetsItsSizeAndALimitAsItMoves(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Rules: chain.FirstRules})
	n.Run(5 * chain.Second)
	quill := n.Consumer("quill")
	require.Zero(t, quill.Head().Room.Limit())
	n.Provider.MoveTo, quill.MoveTo = 2, 2
	n.Launch("late")
	n.Run(3 * chain.Minute)
	for _, l := range append(n.Consumers, n.Provider) {
		requireSizeIsExact(t, l.Machine())
		// A node that has just started measures what the others have counted.
		l.Replay(func(height uint64) bool { return height < 10 })
	}
	require.EqualValues(t, 1<<30, quill.Head().Room.Limit())
}

func TestALargeTransactionPaysForItsBytesEvenIfItFailsAndNeverTwice(t *testing.T) {
	p := newBoundedPair(t, chain.StateTerms{LimitMiB: 1, Price: 1}, nil)
	require.Equal(t, "state_costs_over_max_fee", p.failureOf(putPadded.With(padded{blob{1, 9000}, make([]byte, 3072)})))
	require.EqualValues(t, 1_000_000-4, p.balance(alice.Address()))
	require.Empty(t, p.failureOf(putPadded.With(padded{blob{1, 4096}, make([]byte, 3072)})))
	require.EqualValues(t, 1_000_000-4-5, p.balance(alice.Address()))

	gate := p.voter.OpenGate(p.voter.Head().Time)
	defer gate.Close()
	admit := func(from chain.PrivateKey, padding int) error {
		_, err := gate.Admit(p.pay(from, bob.Address(), 1, func(b *chain.TxBody) {
			b.Operations = []chain.Operation{putPadded.With(padded{Padding: make([]byte, padding)})}
		}))
		return err
	}
	require.ErrorIs(t, admit(alice, 5120), ledger.ErrFeeTooLow)
	require.NoError(t, admit(bob, 1))
	require.ErrorIs(t, admit(bob, 1024), ledger.ErrFeeTooLow)
}

func TestABorrowerCanRepayOnAFullLedger(t *testing.T) {
	p := newBoundedPair(t, chain.StateTerms{LimitMiB: 1}, nil)
	require.Empty(t, p.failureOf(lending.Deposit.With(lending.Sum{Amount: 1000}), lending.Borrow.With(lending.Sum{Amount: 500})))
	for key := range uint32(2) {
		require.Empty(t, p.failureOf(putVital.With(blob{key, 530_000})))
	}
	require.Empty(t, p.failureOf(lending.Repay.With(lending.Sum{Amount: 600})), "its interest opens the treasury's account")
}
