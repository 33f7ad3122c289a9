// Package payments is the application of Quill: accounts that pay each other. Other applications
// list Pay among their own operations.
package payments

import (
	"errors"

	"harbor/app"
	"harbor/chain"
)

// A Payment moves funds from the sender to another account.
type Payment struct {
	To     chain.Address `json:"to"`
	Amount uint64        `json:"amount"`
}

// Check refuses a payment that could never succeed.
func (p Payment) Check() error {
	if p.To.IsZero() {
		return errors.New("the payment has no recipient")
	}
	return chain.CheckAmount(p.Amount)
}

// Pay is the one operation.
var Pay = app.NewOperation("pay", func(c *app.Context, p Payment) error {
	if err := c.CheckPayee(p.To); err != nil {
		return err
	}
	return c.Transfer(c.Sender, p.To, p.Amount)
}).Touching(func(h *app.Hints, p Payment) { h.Account(p.To) }).Spending(func(_ *app.View, p Payment) uint64 { return p.Amount }).FreeingFunds()

// Application is the ledger's rules.
var Application = &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{Pay}}
