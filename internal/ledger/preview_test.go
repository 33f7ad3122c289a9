package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func (p *pair) preview(application *app.Application, tx *chain.Tx) (*ledger.Forecast, error) {
	head, version := p.voter.PinHead()
	defer version.Release()
	return ledger.Preview(ledger.Rules{Application: application}, version, head.Setting(p.now.Add(chain.Second)), tx.Unsigned())
}

// foretold saves a transaction, whose result must be its preview's.
func (p *pair) foretold(application *app.Application, tx *chain.Tx) *ledger.Forecast {
	forecast, err := p.preview(application, tx)
	require.NoError(p.t, err)
	built := p.build(tx)
	executed, err := p.voter.Execute(built.Block)
	require.NoError(p.t, err, "the preview has changed the state")
	p.finalize(built, executed)
	require.Equal(p.t, executed.Results[0], codec.Encode(&forecast.Result))
	return forecast
}

func TestAPreviewGivesTheResultTheFeeAndTheMessage(t *testing.T) {
	p := newPairUnder(t, chain.NewestRules, chain.StateTerms{Price: 2}, nil)
	application := &app.Application{Operations: []app.AnyOperation{payments.Pay, put}}
	require.EqualValues(t, 5, p.foretold(application, p.sign(alice, put.With(blob{1, 2048}))).Fee)

	tooDear := p.foretold(application, p.sign(alice, put.With(blob{2, 4096})))
	require.Equal(t, "state_costs_over_max_fee", tooDear.Failure)
	require.EqualValues(t, 1, tooDear.Fee)
	require.Contains(t, p.foretold(application, p.pay(bob, alice.Address(), 9)).Message, "holds 0, not 9")

	_, err := p.preview(application, p.pay(player, bob.Address(), 1))
	require.ErrorIs(t, err, ledger.ErrUnknownSender)
	p.now = p.voter.Head().LeaseEnd
	_, err = p.preview(application, p.pay(alice, bob.Address(), 1))
	require.ErrorIs(t, err, ledger.ErrPastLease)
}

// stir changes and searches entries at random, and tells all that it finds.
var stir = app.NewOperation("stir", func(c *app.Context, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 40 {
		_ = putBlob(c, blob{random.Uint32N(30), random.Uint32N(2) * random.Uint32N(9)})
		for key, value := range blobs.From(c, random.Uint32N(4)*8) {
			c.Emit(chain.Event{Kind: "found", Amount: uint64(key)*10 + uint64(len(value))})
		}
	}
	return nil
})

func TestAPreviewSeesItsOwnChangesAsABlockDoes(t *testing.T) {
	application := &app.Application{Version: 1, Operations: []app.AnyOperation{stir}}
	p := newPairRunning(t, chain.NewestRules, chain.StateTerms{}, application)
	for seed := range uint64(50) {
		require.Empty(t, p.foretold(application, p.sign(alice, stir.With(seed))).Failure)
	}
}

func TestAPreviewCountsNoSignatureAndTakesOnlyConsentForGranted(t *testing.T) {
	p, treasury := newTreasury(t, 1)
	payment := payTo(bob.Address(), 1)
	work := func(keys ...string) uint64 {
		return p.foretold(payments.Application, by(p.of(treasury, payment), keys...)).Work
	}
	require.Equal(t, work("alice"), work("alice", "bob", "carol"))

	_, err := p.preview(payments.Application, p.of(treasury, payment))
	require.NoError(t, err)
	for cause, tx := range map[string]*chain.Tx{
		"has not been opened": p.of(treasury, payment, paidBy(chain.SharedAddress(1, nil))),
		"no open proposal":    p.of(treasury, payment, func(b *chain.TxBody) { b.Proposal = 1 }),
		"neither a key":       by(p.of(treasury, chain.Operation{Kind: "unknown"}), "dave"),
	} {
		_, err := p.preview(payments.Application, tx)
		require.ErrorContains(t, err, cause)
	}
}

func TestAWaivedTransactionRunsWithThePreviewsFee(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Fee: 5})
	n.Do("alice", payTo(dave.Address(), 105))
	n.Do("dave", ledgertest.Delegate("v0", 100))
	head, version := n.Provider.Machine().PinHead()
	defer version.Release()
	leave := n.Provider.Draft(dave.Address(), chain.TxBody{Operations: []chain.Operation{ledgertest.Undelegate("v0", 100)}})
	forecast, err := ledger.Preview(n.Provider.Rules(), version, head.Setting(n.Now), leave)
	require.NoError(t, err)
	require.EqualValues(t, 5, forecast.Fee)
}
