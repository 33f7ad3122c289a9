package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/p2p/wire"
)

// unsigned returns so many transactions of alice's, which differ in their salt.
func (p *pair) unsigned(count int, operation chain.Operation) []*chain.Tx {
	body, raw := p.pay(alice, bob.Address(), 1).TxBody, make([][]byte, count)
	body.Operations = []chain.Operation{operation}
	for i := range raw {
		body.Guard.Salt = 1<<31 + uint32(i)
		raw[i] = append(codec.Encode(&body), make([]byte, len(chain.Signature{}))...)
	}
	txs, err := chain.ParseTxs(p.genesis.Network, raw)
	require.NoError(p.t, err)
	return txs
}

func TestABlockHoldsAsManyPaymentsAsItsRulesAllow(t *testing.T) {
	for rules, most := range map[uint32]int{1: 32_768, 2: 131_072, 6: 131_072, 7: 393_216} {
		p := newPair(t)
		txs := p.unsigned(most+1, payments.Pay.With(payments.Payment{To: bob.Address(), Amount: 1}))
		built, err := p.leader.Build(p.offerRules(rules, txs...))
		require.NoError(t, err)
		require.Len(t, built.Body.Txs, most)
		executed, err := p.voter.Execute(built.Block)
		require.NoError(t, err)
		p.finalize(built, executed)
		require.True(t, p.voter.Saved(txs[most-1].ID))
		require.False(t, p.voter.Saved(txs[most].ID))

		message := wire.Encode(&wire.Message{Block: &wire.Block{Body: built.Block.Body, Results: built.Results}})
		require.Less(t, len(message), wire.MaxMessageBytes)
		_, err = wire.Decode(message)
		require.NoError(t, err)

		receipt := chain.ProvenResult{Proof: p.voter.Head().Results.Prove(0)}
		require.NoError(t, codec.DecodeInto(built.Results[0], &receipt.Result))
		require.NoError(t, codec.CheckBounds(&receipt))
		require.NoError(t, receipt.Verify(&built.Block.Header))
	}
}

func TestSmallTransactionsGetLittleMoreWorkUnderTheLargerLimits(t *testing.T) {
	heavy := app.NewOperation("heavy", func(c *app.Context, _ struct{}) error { c.Spend(app.TxWork); return nil })
	for rules, most := range map[uint32]int{1: 150, 2: 151} {
		p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{heavy}})
		built, err := p.leader.Build(p.offerRules(rules, p.unsigned(1000, heavy.With(struct{}{}))...))
		require.NoError(t, err)
		require.Len(t, built.Body.Txs, most)
	}
}
