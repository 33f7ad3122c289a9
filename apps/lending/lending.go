// Package lending is the application of Brightwater: accounts deposit funds in a pool and borrow
// against their deposits.
//
// Interest is worked out from block time when an account is next read, so a block's work does not
// depend on the number of loans. Every account keeps
//
//	principal ≤ debt ≤ deposit ≤ chain.MaxAmount
//
// and the pool holds at least deposit − principal for each. So the pool can always pay, whatever
// the borrowers do, and no sum overflows.
package lending

import (
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
)

// Application is the ledger's rules.
var Application = &app.Application{
	Name:       "lending",
	Version:    1,
	Operations: []app.AnyOperation{payments.Pay, Deposit, Withdraw, Borrow, Repay, Liquidate},
	Queries:    []app.AnyQuery{Show, CurrentTerms},
	IsKeyless:  func(_ *app.View, account chain.Address) bool { return account == Pool },
}

// Pool is the account that holds the deposits.
var Pool = chain.ReservedAddress("lending pool")

// The reasons for which an operation fails, besides those of every ledger.
var (
	ErrOverLimit    = app.NewFailure("over_loan_limit")
	ErrOverDeposit  = app.NewFailure("more_than_deposited")
	ErrDepositLimit = app.NewFailure("deposit_too_large")
	ErrNoDebt       = app.NewFailure("no_debt")
	ErrWithinLimit  = app.NewFailure("loan_within_limit")
)

// The kinds of event. From is always the account whose deposit or debt changed. In the two events
// of a liquidation, To is the liquidator.
const (
	EventDeposited  = "loan_deposited"
	EventWithdrawn  = "loan_withdrawn"
	EventBorrowed   = "loan_borrowed"
	EventRepaid     = "loan_repaid"
	EventInterest   = "loan_interest"
	EventLiquidated = "loan_liquidated"
	EventSeized     = "loan_seized"
)

// A Request names an account.
type Request struct {
	Account chain.Address `json:"account"`
}

// A Loan is where an account stands at the time of the block that was read.
type Loan struct {
	Deposit uint64 `json:"deposit"`
	// Debt includes Interest.
	Debt     uint64 `json:"debt"`
	Interest uint64 `json:"interest"`
	// Limit is the most that the deposit allows the debt to be. Past it, anyone may liquidate.
	Limit uint64 `json:"limit"`
}

// Show returns an account's deposit and debt, which are 0 for an account that has none.
var Show = app.NewQuery("loan", func(v *app.View, r Request) (Loan, error) {
	a := read(v, r.Account)
	a.accrue(a.terms.Rate, v.Time)
	return Loan{Deposit: a.Deposit, Debt: a.debt(), Interest: a.Interest, Limit: a.terms.Limit.Of(a.Deposit)}, nil
})

// CurrentTerms returns the ledger's terms.
var CurrentTerms = app.NewQuery("terms", func(v *app.View, _ struct{}) (Terms, error) { return termsOf(v), nil })
