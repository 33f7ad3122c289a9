package lending_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/apps/lending"
	"harbor/chain"
)

// newIssuedLoan starts with alice owing 400 against a deposit of 1,000, at 10% a year. Bob is the issuer.
func newIssuedLoan(t *testing.T) *apptest.Ledger {
	terms := lending.DefaultTerms()
	terms.Rate = 10 * chain.Percent
	l := apptest.New(t, lending.Application, apptest.Funds{"alice": 2000, "bob": 2000}, with(terms), func(store app.Store) error {
		return app.SetIssue(store, app.Issue{Issuer: apptest.Address("bob"), Cap: chain.MaxAmount})
	})
	l.Must("alice", lending.Deposit.With(sum(1000)), lending.Borrow.With(sum(400)))
	return l
}

func freeze(name string, frozen bool) chain.Operation {
	return app.Freeze.With(app.Freezing{Account: apptest.Address(name), Frozen: frozen})
}

func pause(paused bool) chain.Operation { return app.Pause.With(app.Pausing{Paused: paused}) }

func TestALoanStandsStillWhileItsIssuerKeepsTheBorrowerFromPaying(t *testing.T) {
	l := newIssuedLoan(t)
	for _, order := range []chain.Operation{freeze("alice", true), pause(true), freeze("alice", false)} {
		l.Must("bob", order)
		l.Wait(5 * year)
		require.EqualValues(t, 401, loanOf(l, "alice").Debt)
	}
	l.MustFail(lending.ErrWithinLimit, "bob", pause(false), liquidateAlice(1))
	l.Must("bob", pause(false))
	l.Must("alice", lending.Repay.With(sum(1)))
	l.Wait(3 * year)
	require.EqualValues(t, 520, loanOf(l, "alice").Debt, "no time is left out twice")

	l.MustFail(app.ErrFrozen, "bob", freeze("alice", true), liquidateAlice(1))
	l.Must("bob", liquidateAlice(1))
}

func TestInterestWaitsInThePoolWhileTheTreasuryIsFrozen(t *testing.T) {
	l := newIssuedLoan(t)
	l.Wait(year - 2*chain.Second)
	l.Must("bob", freeze("treasury", true))
	l.Must("alice", lending.Repay.With(sum(100)))
	require.Zero(t, l.Balance("treasury"))
	l.Must("bob", freeze("treasury", false))
	l.Must("bob", lending.Deposit.With(sum(1)))
	require.EqualValues(t, 40, l.Balance("treasury"), "any operation releases it")
	l.Must("alice", lending.Repay.With(sum(1000)), lending.Withdraw.With(sum(1000)))
	require.EqualValues(t, 41, l.Balance("treasury"))
}

func TestThePoolCannotBeFrozenSinceNobodyCouldRepay(t *testing.T) {
	newIssuedLoan(t).MustFail(app.ErrNotAllowed, "bob", app.Freeze.With(app.Freezing{Account: lending.Pool, Frozen: true}))
}
