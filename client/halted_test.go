package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestAHaltIsNotReportedBeforeEveryNodeIsAsked(t *testing.T) {
	w := runningWorld(t)
	var urls []string
	for range 5 {
		halted := w.Serve("quill")
		halted.Behave(refusing(engine.RefusedHalted))
		urls = append(urls, halted.URL)
	}
	// The second node is a matter of chance, so one send would not show that the search goes on.
	for amount := range uint64(8) {
		quill := w.quill().At(append(urls, w.good.URL)...)
		sender, outcome := quill.NewSender(client.SenderOptions{}), make(chan error, 1)
		t.Cleanup(sender.Close)
		sender.TakeNodesAsDistant()
		require.NoError(t, sender.Send(w.payment(quill, amount+1, 0), 0, func(_ *client.Receipt, err error) { outcome <- err }))
		require.NoError(t, <-outcome)
	}
}

func TestALedgerThatHaltsForWantOfTheProviderAnswersUntilItCouldHaveBeenRetired(t *testing.T) {
	t.Parallel()
	settings := chain.DefaultSettings()
	settings.TrustPeriod = 10 * chain.Minute
	w := serveWorld(t, servertest.NewUnder(t, time.Hour, settings))
	w.Edit(func(n *ledgertest.Network) {
		n.Step()
		n.Provider.Stopped = true
	})
	w.Step()
	w.provider.Kill()
	quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1)
	answer, err := client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: alice.Address()})
	require.NoError(t, err)
	require.NotZero(t, answer.Value)
	_, err = quill.QueryUnverified(t.Context(), "supply", []byte("{}"))
	require.NoError(t, err)

	profile := w.profile()
	profile.Ledgers = map[string]client.Known{"quill": {ID: 1, Slot: 1}}
	quill, err = w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	answer, err = client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: alice.Address()})
	require.NoError(t, err, "nor can its name have passed")
	require.NotZero(t, answer.Value)
}

func TestFromHalfAMaturityPeriodIntoAHaltAReadNeedsTheProvider(t *testing.T) {
	t.Parallel()
	settings := chain.DefaultSettings()
	settings.TrustPeriod = 10 * chain.Minute
	w := serveWorld(t, servertest.NewUnder(t, time.Hour, settings))
	w.Edit(func(n *ledgertest.Network) {
		n.Step()
		n.Provider.Stopped = true
	})
	w.Step()
	w.provider.Kill()
	read := func() error {
		quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1)
		_, err := client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: alice.Address()})
		return err
	}
	// The halt is under an hour old.
	w.skipped.Store(int64(settings.MaturityPeriod.Std()/2 - 2*time.Hour))
	require.NoError(t, read())
	w.skipped.Store(int64(settings.MaturityPeriod.Std() / 2))
	require.ErrorContains(t, read(), "may have been undone")
}
