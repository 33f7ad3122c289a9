package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/ledger/ledgertest"
)

// forgeFees is how a builder's application could date what it sends from its fee pool.
var forgeFees = app.NewOperation("forge", func(c *app.Context, date string) error {
	if err := c.Transfer(c.Sender, chain.FeePool, 1); err != nil {
		return err
	}
	_, err := c.Send(chain.FeePool, app.Remittance{To: chain.FeePool, Asset: c.Currency(), Amount: 1, Memo: date})
	return err
})

func TestNoTriflesAndNoUsersTransferHurryABacklogOfFees(t *testing.T) {
	const backlog, outage = 1_000_000, 600
	w := newWorld(t, stakes(1000), consumers("quill"), func(c *ledgertest.Config) {
		c.Settings = chain.DefaultSettings()
		c.Application = &app.Application{Name: payments.Application.Name, Version: 1, Operations: []app.AnyOperation{payments.Pay, forgeFees}}
	})
	quill := w.Consumer("quill")
	quill.Cut = true
	quill.Send("bob", give(backlog))
	w.Run(outage * chain.Second)
	quill.Cut = false
	w.Run(2 * chain.Second)
	date := (w.Now - chain.Time(25*chain.Second)).String()
	for range 2000 {
		quill.Send("carol", forgeFees.With(date))
	}
	quill.Send("alice", app.SendTransfer.With(app.Remittance{To: chain.FeePool, Asset: quill.ID(), Amount: backlog, Memo: date}))
	w.Run(100 * chain.Second)
	require.InDelta(t, backlog+backlog*100/(2*outage), w.earned("v0", "quill"), backlog/100, "the gift, and 100 blocks of the backlog")
}

func TestAProviderThatIsFullTakesANewConsumersFees(t *testing.T) {
	w := newFullWorld(t)
	w.Consumer("quill").Send("bob", give(5000))
	w.Run(chain.Minute)
	require.Positive(t, w.earned("v0", "quill"))
	require.Zero(t, ledgertest.Ask(w.Consumer("quill"), app.Balance, app.BalanceRequest{Account: chain.FeePool}))
}

func TestDustInManyCurrenciesKeepsNoRewardFromBeingClaimed(t *testing.T) {
	const currencies = 700
	f := founding(1)
	store := fundedStore(t, f)
	require.NoError(t, app.Fund(store, chain.FeePool, 1))
	require.NoError(t, app.Fund(store, ledgertest.Address("bob"), 100))
	genesis, err := provider.Found(store, f)
	require.NoError(t, err)
	set, err := chain.NewSet(genesis.Validators)
	require.NoError(t, err)
	run := app.NewRun(store)
	c := run.Context(app.Namespace, app.Moment{Rules: chain.NewestRules})
	c.Sender = ledgertest.Address("v0")
	step, err := provider.Claim.Decode(claim().Body)
	require.NoError(t, err)

	// Fresh dust comes before every claim, and so does a fee of the provider's own.
	for round := range uint64(currencies/(rewards.AssetsPerClaim-1) + 1) {
		for asset := range chain.Asset(currencies) {
			run.Receive(c, chain.Transfer{Asset: asset + 1, To: chain.FeePool, Amount: 1}, func(int64) error { return nil })
		}
		rewards.Share(c, set, set)
		_, err = run.Try(app.TxWork, func() error { return step.Apply(c) })
		require.NoError(t, err)
		require.Equal(t, round+1, c.Balance(c.Sender))
		require.NoError(t, c.Transfer(ledgertest.Address("bob"), chain.FeePool, 1))
	}
	for asset := range chain.Asset(currencies) {
		require.Positive(t, c.AssetBalance(c.Sender, asset+1), "asset %d", asset+1)
	}
	for err == nil {
		_, err = run.Try(app.TxWork, func() error { return step.Apply(c) })
	}
	require.ErrorIs(t, err, provider.ErrNoRewards)
	for holding := range c.Holdings(chain.Address{}) {
		require.Equal(t, c.Sender, holding.Account, "some of asset %d was never paid", holding.Asset)
	}
}
