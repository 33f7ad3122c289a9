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
