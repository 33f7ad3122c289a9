package lending

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/chain"
)

func TestAPauseHoldsALoanStillOnACopyOfALedgerThatWasPausedForLonger(t *testing.T) {
	alice, terms := apptest.Address("alice"), DefaultTerms()
	terms.Rate, terms.Treasury = 10*chain.Percent, apptest.Address("treasury")
	withTerms := func(store app.Store) error { return SetTerms(store, terms) }
	l := apptest.New(t, Application, apptest.Funds{"bob": 1}, withTerms, func(store app.Store) error {
		c := app.NewRun(store).Context(app.Namespace, app.Moment{})
		positions.Set(c, alice, position{Deposit: 1000, Principal: 400, Since: apptest.Start})
		stoodStill.Set(c, alice, app.Stillness{Currency: apptest.Own + 1, Total: 9 * year})
		return app.SetIssue(store, app.Issue{Issuer: apptest.Address("bob"), Cap: chain.MaxAmount})
	})
	l.Must("bob", app.Pause.With(app.Pausing{Paused: true}))
	l.Wait(5 * year)
	require.EqualValues(t, 401, apptest.Ask(l, Show, Request{Account: alice}).Debt)
}
