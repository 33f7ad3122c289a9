package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
)

func TestABlockOnALargeStateIsFullOnceItHasTouchedTooManyKeys(t *testing.T) {
	next := app.NewCell[uint32]("next")
	read := app.NewOperation("read", func(c *app.Context, step uint32) error {
		first := next.Get(c)
		next.Set(c, first+step)
		for key := range uint32(3000) {
			blobs.Get(c, first+key)
		}
		return nil
	})
	scattered, repeated := read.With(3000), read.With(0)
	for name, c := range map[string]struct {
		rules      uint32
		stateBytes uint64
		operation  chain.Operation
		wantTxs    int
	}{
		"scattered reads":     {chain.ProvenRules, chain.LargeStateBytes, scattered, 6},
		"the same keys again": {chain.ProvenRules, chain.LargeStateBytes, repeated, 100},
		"a small state":       {chain.ProvenRules, chain.LargeStateBytes - 1, scattered, 100},
		"earlier rules":       {chain.StrictRules, chain.LargeStateBytes, scattered, 100},
	} {
		p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{read}})
		p.pretend(c.rules, c.stateBytes)
		built, err := p.leader.Build(p.offerRules(c.rules, p.unsigned(100, c.operation)...))
		require.NoError(t, err)
		require.Len(t, built.Body.Txs, c.wantTxs, name)
		require.Equal(t, c.wantTxs < 100, built.IsExhausted(), name)
		_, err = p.voter.Execute(built.Block)
		require.NoError(t, err)
	}
}

func TestPaymentsToDifferentAccountsNeverMeetTheLimitOnKeys(t *testing.T) {
	p := newPair(t)
	p.pretend(chain.ProvenRules, chain.LargeStateBytes)
	txs := p.unsigned(60_000, payments.Pay.With(payments.Payment{}))
	for i, tx := range txs {
		tx.Operations = []chain.Operation{payments.Pay.With(payments.Payment{To: chain.Address{1, byte(i), byte(i >> 8), 19: 1}, Amount: 1})}
	}
	built, err := p.leader.Build(p.offerRules(chain.ProvenRules, txs...))
	require.NoError(t, err)
	require.Len(t, built.Body.Txs, len(txs))
}

// pretend moves both machines to some rules, and has them take their state for one of so many bytes.
func (p *pair) pretend(rules uint32, stateBytes uint64) {
	built, err := p.leader.Build(p.offerRules(rules))
	require.NoError(p.t, err)
	executed, err := p.voter.Execute(built.Block)
	require.NoError(p.t, err)
	p.finalize(built, executed)
	p.leader.Head().Room.Size, p.voter.Head().Room.Size = stateBytes, stateBytes
}
