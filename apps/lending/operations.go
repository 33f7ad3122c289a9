package lending

import (
	"errors"

	"harbor/app"
	"harbor/chain"
)

// A Sum is the argument of an operation on the sender's own account.
type Sum struct {
	Amount uint64 `json:"amount"`
}

// Check refuses a sum that is not an amount.
func (s Sum) Check() error { return chain.CheckAmount(s.Amount) }

// A Liquidation offers to repay up to Amount of another account's debt.
type Liquidation struct {
	Borrower chain.Address `json:"borrower"`
	Amount   uint64        `json:"amount"`
}

// Check refuses a liquidation that could never succeed.
func (l Liquidation) Check() error {
	if l.Borrower.IsZero() {
		return errors.New("the liquidation names no borrower")
	}
	return chain.CheckAmount(l.Amount)
}

var nobody chain.Address

func ownPosition(h *app.Hints, _ Sum) { positions.Hint(h, h.Sender) }

// Deposit moves the sender's funds into the pool.
var Deposit = app.NewOperation("deposit", func(c *app.Context, s Sum) error {
	if err := c.Transfer(c.Sender, Pool, s.Amount); err != nil {
		return err
	}
	a := open(c, c.Sender)
	// Borrowed funds can be deposited again, so the supply is no bound on a deposit.
	if a.Deposit += s.Amount; a.Deposit > chain.MaxAmount {
		return ErrDepositLimit
	}
	a.save(c, EventDeposited, s.Amount, nobody)
	return nil
}).Touching(ownPosition).Spending(func(_ *app.View, s Sum) uint64 { return s.Amount })

// Withdraw takes back a part of the deposit that the debt does not need. Like Repay and Liquidate it is
// vital, and adds at most a few bytes to a position, and once the treasury's account.
var Withdraw = app.NewOperation("withdraw", func(c *app.Context, s Sum) error {
	a := open(c, c.Sender)
	if s.Amount > a.Deposit {
		return ErrOverDeposit.Because("the deposit is %d, not %d", a.Deposit, s.Amount)
	}
	a.Deposit -= s.Amount
	return a.payOut(c, EventWithdrawn, s.Amount)
}).Vital().Touching(ownPosition)

// Borrow takes funds from the pool, as long as the debt stays within the limit.
var Borrow = app.NewOperation("borrow", func(c *app.Context, s Sum) error {
	a := open(c, c.Sender)
	a.Principal += s.Amount
	return a.payOut(c, EventBorrowed, s.Amount)
}).Touching(ownPosition)

func (a *account) payOut(c *app.Context, kind string, amount uint64) error {
	if a.isPastLimit() {
		return ErrOverLimit.Because("a debt of %d is over %v of a deposit of %d", a.debt(), a.terms.Limit, a.Deposit)
	}
	a.save(c, kind, amount, nobody)
	return c.Transfer(Pool, a.address, amount)
}

// Repay pays off the sender's debt. It takes no more than is owed, so that a borrower can clear a
// debt that is still growing.
var Repay = app.NewOperation("repay", func(c *app.Context, s Sum) error {
	a := open(c, c.Sender)
	if a.debt() == 0 {
		return ErrNoDebt
	}
	paid, err := a.collect(c, s.Amount)
	if err == nil {
		a.save(c, EventRepaid, paid, nobody)
	}
	return err
}).Vital().Touching(ownPosition)

// Liquidate repays a debt that is past its limit, and takes as much from the borrower's deposit,
// with a bonus. The bonus comes only from the part of the deposit that the debt leaves free.
var Liquidate = app.NewOperation("liquidate", func(c *app.Context, l Liquidation) error {
	a := open(c, l.Borrower)
	if !a.isPastLimit() {
		return ErrWithinLimit
	}
	if a.isFrozen {
		return app.ErrFrozen.Because("the issuer has frozen %v, so nothing can be taken from its deposit", l.Borrower)
	}
	free := a.Deposit - a.debt()
	paid, err := a.collect(c, l.Amount)
	if err != nil {
		return err
	}
	seized := paid + min(a.terms.Bonus.Of(paid), free)
	a.Deposit -= seized
	a.save(c, EventLiquidated, paid, c.Sender)
	c.Emit(chain.Event{Kind: EventSeized, From: l.Borrower, To: c.Sender, Amount: seized})
	return c.Transfer(Pool, c.Sender, seized)
}).Vital()
