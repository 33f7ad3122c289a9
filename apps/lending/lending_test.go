package lending_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/storage/state"
)

const year = 365 * chain.Day

var alice = apptest.Address("alice")

func sum(amount uint64) lending.Sum { return lending.Sum{Amount: amount} }

func liquidateAlice(amount uint64) chain.Operation {
	return lending.Liquidate.With(lending.Liquidation{Borrower: alice, Amount: amount})
}

func loanOf(l *apptest.Ledger, name string) lending.Loan {
	return apptest.Ask(l, lending.Show, lending.Request{Account: apptest.Address(name)})
}

func with(terms lending.Terms) func(app.Store) error {
	terms.Treasury = apptest.Address("treasury")
	return func(store app.Store) error { return lending.SetTerms(store, terms) }
}

// newLoan starts with alice owing 500 against a deposit of 1,000, at a yearly rate.
func newLoan(t *testing.T, rate chain.Fraction) *apptest.Ledger {
	terms := lending.DefaultTerms()
	terms.Rate = rate
	l := apptest.New(t, lending.Application, apptest.Funds{"alice": 2000, "bob": 2000}, with(terms))
	l.Must("alice", lending.Deposit.With(sum(1000)), lending.Borrow.With(sum(500)))
	return l
}

func TestByDefaultHalfOfADepositMayBeBorrowedWithoutInterest(t *testing.T) {
	l := apptest.New(t, lending.Application, apptest.Funds{"alice": 101, "bob": 0})
	l.MustFail(lending.ErrOverLimit, "alice", lending.Borrow.With(sum(1)))
	l.Must("alice", lending.Deposit.With(sum(101)))
	l.MustFail(lending.ErrOverLimit, "alice", lending.Borrow.With(sum(51)))
	l.Must("alice", lending.Borrow.With(sum(50)))
	l.Wait(year)
	require.Equal(t, lending.Loan{Deposit: 101, Debt: 50, Limit: 50}, loanOf(l, "alice"))
	l.MustFail(lending.ErrWithinLimit, "bob", liquidateAlice(1))

	l.MustFail(lending.ErrOverLimit, "alice", lending.Withdraw.With(sum(2)))
	l.MustFail(lending.ErrOverDeposit, "alice", lending.Withdraw.With(sum(102)))
	l.Must("alice", lending.Repay.With(sum(50)), lending.Withdraw.With(sum(101)))
	require.EqualValues(t, 101, l.Balance("alice"))
	require.Zero(t, loanOf(l, "alice"))
}

func TestInterestFollowsBlockTimeAndIsRoundedUp(t *testing.T) {
	l := newLoan(t, 10*chain.Percent)
	l.Wait(chain.Millisecond)
	require.EqualValues(t, 501, loanOf(l, "alice").Debt)
	l.Wait(2*year - chain.Millisecond)
	require.Equal(t, lending.Loan{Deposit: 1000, Debt: 600, Interest: 100, Limit: 500}, loanOf(l, "alice"))
}

func TestRepayingTakesNoMoreThanIsOwedAndSendsInterestToTheTreasury(t *testing.T) {
	l := newLoan(t, 10*chain.Percent)
	l.Wait(year - chain.Second)
	events := l.Must("alice", lending.Repay.With(sum(chain.MaxAmount)))
	require.Equal(t, []chain.Event{
		{Kind: lending.EventInterest, From: alice, Amount: 50},
		{Kind: chain.EventTransfer, From: alice, To: apptest.Address("treasury"), Amount: 50},
		{Kind: chain.EventTransfer, From: alice, To: lending.Pool, Amount: 500},
		{Kind: lending.EventRepaid, From: alice, Amount: 550},
	}, events)
	l.MustFail(lending.ErrNoDebt, "alice", lending.Repay.With(sum(1)))
}

func TestALiquidatorGainsTheBonusUntilTheLoanIsWithinItsLimit(t *testing.T) {
	l := newLoan(t, 10*chain.Percent)
	l.Wait(year - chain.Second)
	l.Must("bob", liquidateAlice(200))
	require.EqualValues(t, 2010, l.Balance("bob"))
	require.Equal(t, lending.Loan{Deposit: 790, Debt: 350, Limit: 395}, loanOf(l, "alice"))
	l.MustFail(lending.ErrWithinLimit, "bob", liquidateAlice(1))
}

func TestANeglectedDebtStopsAtItsDeposit(t *testing.T) {
	l := newLoan(t, chain.Whole)
	l.Wait(5000 * year)
	require.EqualValues(t, 1000, loanOf(l, "alice").Debt)
	l.Must("bob", liquidateAlice(5000))
	require.EqualValues(t, 2000, l.Balance("bob"))
	require.Zero(t, loanOf(l, "alice"))
}

func TestRedepositingALoanCannotOverflowADeposit(t *testing.T) {
	l := apptest.New(t, lending.Application, apptest.Funds{"alice": chain.MaxAmount})
	l.Must("alice", lending.Deposit.With(sum(chain.MaxAmount)), lending.Borrow.With(sum(1)))
	l.MustFail(lending.ErrDepositLimit, "alice", lending.Deposit.With(sum(1)))
}

func TestTermsThatCouldNotWorkAreRefused(t *testing.T) {
	store := state.New().Draft()
	require.ErrorContains(t, lending.SetTerms(store, lending.Terms{Limit: chain.Whole + 1}), "at most 100%")
	require.ErrorContains(t, lending.SetTerms(store, lending.Terms{Rate: 1}), "treasury")
}

func TestThePoolHoldsExactlyWhatItOwesWhateverTheTerms(t *testing.T) {
	names := []string{"alice", "bob", "carol"}
	fractions := rapid.SampledFrom([]chain.Fraction{50 * chain.Percent, chain.Whole, 3 * chain.Percent, 1, 0})
	rapid.Check(t, func(t *rapid.T) {
		terms := lending.Terms{Limit: fractions.Draw(t, "limit"), Rate: fractions.Draw(t, "rate"), Bonus: fractions.Draw(t, "bonus")}
		each := rapid.SampledFrom([]uint64{1000, chain.MaxAmount / 3}).Draw(t, "funds")
		l := apptest.New(t, lending.Application, apptest.Funds{"alice": each, "bob": each, "carol": each}, with(terms))
		anyTx := rapid.Custom(func(t *rapid.T) apptest.Tx {
			amount := max(each>>rapid.IntRange(0, 10).Draw(t, "halvings"), 1)
			borrower := apptest.Address(rapid.SampledFrom(names).Draw(t, "borrower"))
			operation := rapid.SampledFrom([]chain.Operation{
				lending.Borrow.With(sum(amount)), lending.Deposit.With(sum(amount)),
				lending.Liquidate.With(lending.Liquidation{Borrower: borrower, Amount: amount}),
				lending.Repay.With(sum(amount)), lending.Withdraw.With(sum(amount)),
			}).Draw(t, "operation")
			return apptest.Tx{From: rapid.SampledFrom(names).Draw(t, "from"), Operations: []chain.Operation{operation}}
		})

		depositsByEvents := map[chain.Address]uint64{}
		for range 4 {
			for _, result := range l.Block(rapid.SliceOfN(anyTx, 5, 20).Draw(t, "txs")...) {
				require.NotErrorIs(t, result.Err, app.ErrPanic)
				for _, event := range result.Events {
					switch event.Kind {
					case lending.EventDeposited:
						depositsByEvents[event.From] += event.Amount
					case lending.EventWithdrawn, lending.EventSeized:
						depositsByEvents[event.From] -= event.Amount
					}
				}
			}
			l.Wait(rapid.SampledFrom([]chain.Duration{year, chain.Day, 100 * year}).Draw(t, "wait"))

			pool := apptest.Ask(l, app.Balance, app.BalanceRequest{Account: lending.Pool})
			owed, held := uint64(0), pool+l.Balance("treasury")
			for _, name := range names {
				loan := loanOf(l, name)
				require.Equal(t, depositsByEvents[apptest.Address(name)], loan.Deposit)
				require.LessOrEqual(t, loan.Debt, loan.Deposit)
				require.LessOrEqual(t, loan.Deposit, chain.MaxAmount)
				owed += loan.Deposit - (loan.Debt - loan.Interest)
				held += l.Balance(name)
			}
			require.Equal(t, owed, pool)
			require.Equal(t, 3*each, held)
		}
	})
}

func TestOnlyADepositOrARepaymentPaysThePool(t *testing.T) {
	l := newLoan(t, 0)
	l.MustFail(app.ErrNoKey, "bob", payments.Pay.With(payments.Payment{To: lending.Pool, Amount: 1}))
	require.ErrorIs(t, l.Arrive(chain.Transfer{Origin: 2, Asset: 2, To: lending.Pool, Amount: 1}).Err, app.ErrNoKey)
}
