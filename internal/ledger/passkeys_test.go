package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestABlockHoldsFourTimesAsManyPaymentsByPasskeyFromTheWideRulesOn(t *testing.T) {
	// The assertion has the size of a browser's.
	seal := chain.Seal{Key: append([]byte{0x12}, make([]byte, 64)...), Assertion: &chain.Assertion{Authenticator: make([]byte, 37), Client: make([]byte, 135)}}
	for rules, want := range map[uint32][2]int{chain.GuardedRules: {7_000, 9_000}, chain.WideRules: {28_000, 38_000}} {
		p, account := newPairUnder(t, rules, chain.StateTerms{}, nil), chain.AddressOf(seal.Key)
		require.Empty(t, p.failureOf(payTo(account, 100_000)))
		txs := make([]*chain.Tx, want[1])
		for i := range txs {
			var err error
			txs[i], err = p.of(account, payTo(account, 1)).WithSeal(chain.AsSender, seal)
			require.NoError(t, err)
		}
		built, err := p.leader.Build(p.offerRules(rules, txs...))
		require.NoError(t, err)
		require.True(t, built.IsExhausted())
		require.Greater(t, len(built.Body.Txs), want[0])
		_, err = p.voter.Execute(built.Block)
		require.NoError(t, err)
	}
}
