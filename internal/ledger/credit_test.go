package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

var player = ledgertest.Key("player")

func sponsor(account chain.Address, amount uint64) chain.Operation {
	return app.Sponsor.With(app.Sponsorship{Account: account, Amount: amount})
}

func (p *pair) sign(from chain.PrivateKey, operations ...chain.Operation) *chain.Tx {
	return p.pay(from, bob.Address(), 1, func(b *chain.TxBody) { b.Operations = operations })
}

// playersFunds returns the player's balance and credit, which must be all that the pool holds.
func (p *pair) playersFunds() [2]uint64 {
	version := p.voter.Pin()
	defer version.Release()
	view := app.NewView(version, app.Namespace, app.Moment{})
	require.Equal(p.t, view.Balance(chain.CreditPool), view.FeeCredit(player.Address()))
	requireSizeIsExact(p.t, p.voter)
	return [2]uint64{view.Balance(player.Address()), view.FeeCredit(player.Address())}
}

func (p *pair) admit(tx *chain.Tx) (ledger.Pledge, error) {
	gate := p.voter.OpenGate(p.now)
	defer gate.Close()
	return gate.Admit(tx)
}

func TestFeeCreditBuysSoManyTransactionsAndNothingElse(t *testing.T) {
	p := newPairUnder(t, chain.FairRules, chain.StateTerms{}, nil)
	play := func() *chain.Tx { return p.sign(player, put.With(blob{1, 10})) }
	_, err := p.admit(play())
	require.ErrorIs(t, err, ledger.ErrUnknownSender)

	gift, first := p.sign(alice, sponsor(player.Address(), 3)), play()
	require.Equal(t, map[chain.TxID]string{gift.ID: "", first.ID: ""}, p.block(gift, first))
	require.Equal(t, [2]uint64{0, 2}, p.playersFunds())
	pledge, err := p.admit(play())
	require.NoError(t, err)
	require.Equal(t, ledger.Pledge{Amount: 1, Balance: 2}, pledge)

	cashing, last, unpaid := p.pay(player, bob.Address(), 1), play(), play()
	require.Equal(t, map[chain.TxID]string{cashing.ID: "insufficient_funds", last.ID: ""}, p.block(cashing, last, unpaid))
	require.Equal(t, [2]uint64{0, 0}, p.playersFunds())
	require.EqualValues(t, 1_000_000-1-3, p.balance(alice.Address()))
	_, err = p.admit(play())
	require.ErrorIs(t, err, ledger.ErrFeeTooLow)
}

func TestFeeCreditPaysForStateAndTheBalancePaysTheRest(t *testing.T) {
	p := newPairUnder(t, chain.FairRules, chain.StateTerms{Price: 2}, nil)
	require.Empty(t, p.failureOf(sponsor(player.Address(), 2), sponsor(player.Address(), 2)))
	tooDear := p.sign(player, put.With(blob{1, 2048}))
	require.Equal(t, "insufficient_funds", p.block(tooDear)[tooDear.ID])
	require.Equal(t, [2]uint64{0, 3}, p.playersFunds())

	require.Empty(t, p.failureOf(payments.Pay.With(payments.Payment{To: player.Address(), Amount: 10})))
	shared := p.sign(player, put.With(blob{1, 2048}))
	require.Equal(t, map[chain.TxID]string{shared.ID: ""}, p.block(shared))
	require.Equal(t, [2]uint64{8, 0}, p.playersFunds())
}

func TestASponsorPaysForWhatItGivesAndAdds(t *testing.T) {
	p := newPairUnder(t, chain.FairRules, chain.StateTerms{LimitMiB: 1}, func(c *app.Context) error {
		return c.TransferAsset(chain.CreditPool, bob.Address(), c.Currency(), 1)
	})
	require.Equal(t, "insufficient_funds", p.failureOf(sponsor(player.Address(), 1_000_000)))
	require.Equal(t, "account_has_no_key", p.failureOf(sponsor(chain.FeePool, 1)))
	require.Equal(t, "account_has_no_key", p.failureOf(payments.Pay.With(payments.Payment{To: chain.CreditPool, Amount: 1})))

	require.Empty(t, p.failureOf(sponsor(player.Address(), 0)))
	_, err := p.admit(p.pay(player, bob.Address(), 1))
	require.ErrorIs(t, err, ledger.ErrFeeTooLow, "an open account still owes the fee")
	require.Empty(t, p.failureOf(sponsor(player.Address(), 5)))
	require.Equal(t, [2]uint64{0, 5}, p.playersFunds(), "the application cannot spend it")

	for key := range uint32(2) {
		require.Empty(t, p.failureOf(putVital.With(blob{key, 525_000})))
	}
	require.Equal(t, "state_full", p.failureOf(sponsor(chain.Address{7}, 0)))
}

func TestNobodySponsorsUnderTheSecondRules(t *testing.T) {
	p := newPairUnder(t, chain.AssetRules, chain.StateTerms{}, nil)
	require.Empty(t, p.block(p.sign(alice, sponsor(player.Address(), 3))))
	require.Empty(t, p.failureOf(payments.Pay.With(payments.Payment{To: chain.CreditPool, Amount: 1})))
}
