package app

import (
	"bytes"
	"errors"
	"iter"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// credits holds what is left of each account's fee credit, and has no zeros. The funds are in chain.CreditPool.
var credits = NewMap[chain.Address, uint64]("credit")

var (
	// creditPool is a copy that no application can change.
	creditPool = chain.CreditPool
	errCredit  = ErrNotAllowed.Because("only fees take funds out of %v", creditPool)
)

// A Sponsorship opens an account and pays its coming fees.
type Sponsorship struct {
	Account chain.Address `json:"account"`
	// Amount is added to the account's fee credit. It may be 0, for a ledger that has no fee.
	Amount uint64 `json:"amount"`
}

// Check refuses a sponsorship that could never succeed.
func (s Sponsorship) Check() error {
	switch {
	case s.Account.IsZero():
		return errors.New("the sponsorship names no account")
	case s.Amount == 0:
		return nil
	}
	return chain.CheckAmount(s.Amount)
}

// Sponsor is an operation of every ledger. The sender pays at once and for good, so that is all it can lose.
var Sponsor = NewOperation("harbor-sponsor", func(c *Context, s Sponsorship) error {
	return c.Sponsor(c.Sender, s.Account, s.Amount)
}).SinceRules(chain.FairRules).Spending(func(_ *View, s Sponsorship) uint64 { return s.Amount })

// Sponsor opens an account, and turns funds of a sponsor into fee credit for it. Credit pays the account's
// fees and prices of state before its balance does, and can be used for nothing else.
func (c *Context) Sponsor(sponsor, account chain.Address, amount uint64) error {
	if guest.IsInside {
		return askToMove(abi.Sponsor, abi.Order{From: sponsor, To: account, Amount: amount}, "")
	}
	switch err := (Sponsorship{account, amount}).Check(); {
	case c.Rules < chain.FairRules:
		return ErrNotAllowed.Because("fee credit needs version %d of Harbor's rules", chain.FairRules)
	case err != nil:
		return ErrInvalid.Because("%v", err)
	case c.IsKeyless(account):
		return errNoKey(account)
	}
	if err := c.permit(MoveSponsorship, c.Ledger, sponsor, account, amount, 0); err != nil {
		return err
	}
	if err := c.move(chain.Event{Kind: chain.EventTransfer, From: sponsor, To: creditPool, Amount: amount}); err != nil {
		return err
	}
	if c.OpenAccount(account); amount > 0 {
		credits.Set(c.bank(), account, c.FeeCredit(account)+amount)
		c.run.hasCredits = true
	}
	c.emit(chain.Event{Kind: chain.EventSponsored, From: sponsor, To: account, Amount: amount})
	return nil
}

// FeeCredit returns what sponsors have paid toward an account's coming fees.
func (v *View) FeeCredit(account chain.Address) uint64 {
	if guest.IsInside {
		return guest.Number(abi.FeeCredit, abi.Order{From: account})
	}
	if v.Rules < chain.FairRules {
		return 0
	}
	credit, _ := credits.Get(v.bank(), account)
	return credit
}

// FeeCredits yields every account that has fee credit, in order of address.
func (v *View) FeeCredits() iter.Seq2[chain.Address, uint64] {
	return v.FeeCreditsFrom(chain.Address{})
}

// FeeCreditsFrom is FeeCredits from one account on.
func (v *View) FeeCreditsFrom(from chain.Address) iter.Seq2[chain.Address, uint64] {
	if guest.IsInside {
		return askForAmounts(abi.NextFeeCredit, from)
	}
	return credits.From(v.bank(), from)
}

// HasFeeCredits is false if no account has any, which spares most ledgers a look for each transaction.
func (v *View) HasFeeCredits() bool { return v.Balance(creditPool) > 0 }

// PayFee moves a transaction's fee to the account that collects it.
func (r *Run) PayFee(c *Context, sender, to chain.Address, fee uint64) error {
	return r.charge(c, chain.Event{Kind: chain.EventFee, From: sender, To: to, Amount: fee})
}

// PayPrice burns the price of a transaction's size, or of the state that it adds.
func (r *Run) PayPrice(c *Context, sender chain.Address, price uint64) error {
	return r.charge(c, chain.Event{Kind: chain.EventBurn, From: sender, Amount: price})
}

// charge takes what it can from the sender's credit, and the rest from its balance. The caller has seen
// that the two suffice, or undoes a failure.
func (r *Run) charge(c *Context, event chain.Event) error {
	if !r.hasCredits || event.Amount == 0 {
		return c.move(event)
	}
	credit, sponsored := c.FeeCredit(event.From), event
	sponsored.From, sponsored.Amount = creditPool, min(credit, event.Amount)
	if err := c.shift(&sponsored); err != nil {
		return err
	}
	if credit > sponsored.Amount {
		credits.Set(c.bank(), event.From, credit-sponsored.Amount)
	} else if credit > 0 {
		credits.Delete(c.bank(), event.From)
	}
	event.Amount -= sponsored.Amount
	return c.move(event)
}

// FeeCredit is a query that every ledger answers.
var FeeCredit = NewQuery("harbor-credit", func(v *View, r BalanceRequest) (uint64, error) {
	if r.Account.IsZero() {
		return 0, errNoAccount
	}
	return v.FeeCredit(r.Account), nil
})

// IsCredit reports whether a key of a state is that of an account's fee credit.
func IsCredit(key []byte) bool { return bytes.HasPrefix(key, []byte(BankNamespace+credits.prefix)) }

// ReadCredit returns the amount in such an entry of a first state, which anyone may have made.
func ReadCredit(key, value []byte) (uint64, error) {
	credit, err := codec.Decode[uint64](value)
	if err != nil || len(key) != len(BankNamespace+credits.prefix)+len(chain.Address{}) || chain.CheckAmount(credit) != nil {
		return 0, errNotInheritance
	}
	return credit, nil
}
