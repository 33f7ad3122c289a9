package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestWhatEarlierRulesLetUsersPayIntoThePoolOfStakeIsNoViolation(t *testing.T) {
	r := found(t, ledgertest.Config{Consumers: []string{"quill"}, Rules: chain.AssetRules})
	n, quill := r.net, r.net.Consumer("quill")
	n.Do("alice", delegate("v1", 100), payments.Pay.With(payments.Payment{To: chain.StakePool, Amount: 1}))
	n.Do("alice", app.PayAsset.With(app.AssetPayment{To: chain.StakePool, Amount: 20}))
	n.Do("alice", app.SendTransfer.With(app.Remittance{Ledger: quill.ID(), To: ledgertest.Address("bob"), Amount: 300}))
	n.Run(5 * chain.Second)
	quill.Send("bob", app.SendTransfer.With(app.Remittance{Ledger: chain.ProviderID, To: chain.StakePool, Amount: 300}))
	n.Run(5 * chain.Second)
	n.Provider.MoveTo = chain.FairRules
	n.Run(5 * chain.Second)
	r.take(t)
	require.Equal(t, r.firsts[chain.ProviderName].balances.of(chain.StakePool)+421, r.ledgers[chain.ProviderName].late.balances.of(chain.StakePool))
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	r.ledgers[chain.ProviderName].all[0].moves = 1
	r.requireViolation(t, Supply, "the pool of stake holds")
}
