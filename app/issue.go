package app

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"

	"harbor/chain"
)

// An Issue is the terms of a currency that has an issuer. They are in the ledger's first state, and never change.
type Issue struct {
	Issuer chain.Address `json:"issuer"`
	// Cap bounds the supply.
	Cap uint64 `json:"cap"`
	// Symbol and Decimals are only for showing amounts: with 2 decimals, 150 units are 1.50.
	Symbol   string `json:"symbol" max:"12"`
	Decimals uint8  `json:"decimals"`
}

// MaxDecimals leaves the largest amount one digit before the point.
const MaxDecimals = 15

var (
	issueCell     = NewCell[Issue]("issue")
	symbolPattern = regexp.MustCompile(`^[A-Za-z0-9]{0,12}$`)
)

// The failures of an issuer's operations.
var (
	ErrNotIssuer = NewFailure("not_the_issuer")
	ErrOverCap   = NewFailure("over_the_cap")
)

// Check refuses terms that no currency may have.
func (i Issue) Check() error {
	switch {
	case i.Issuer.IsZero() || IsHarbors(i.Issuer):
		return errors.New("the issuer must be an account that somebody controls")
	case chain.CheckAmount(i.Cap) != nil:
		return fmt.Errorf("the cap must be from 1 to %d", chain.MaxAmount)
	case !symbolPattern.MatchString(i.Symbol):
		return errors.New("a symbol has at most 12 letters from A to Z and digits, such as USD")
	case i.Decimals > MaxDecimals:
		return fmt.Errorf("a currency has at most %d decimals", MaxDecimals)
	}
	return nil
}

// SetIssue gives the currency of a first state an issuer. It needs the Store itself, which no running application has.
func SetIssue(store Store, issue Issue) error {
	if err := issue.Check(); err != nil {
		return err
	}
	bank := NewRun(store).Context(BankNamespace, Moment{})
	issueCell.Set(bank, issue)
	// The provider gets the ledger's fees, so it must hear of every freeze, although it is not yet allowed.
	heraldCell.Set(bank, herald{Destinations: []Destination{{Ledger: chain.ProviderID}}})
	bank.OpenAccount(issue.Issuer)
	return nil
}

// asIssuer makes a handler for the issuer alone.
func asIssuer[T any](apply func(*Context, T) error) func(*Context, T) error {
	return func(c *Context, arguments T) error {
		switch issuer := issueCell.Get(c.bank()).Issuer; {
		case issuer.IsZero():
			return ErrNotIssuer.Because("this ledger's currency has no issuer")
		case issuer != c.Sender:
			return ErrNotIssuer.Because("only %v issues this ledger's currency", issuer)
		}
		return apply(c, arguments)
	}
}

// A Minting makes new funds in an account.
type Minting struct {
	To     chain.Address `json:"to"`
	Amount uint64        `json:"amount"`
}

// Check refuses a minting that could never succeed.
func (m Minting) Check() error { return cmp.Or(checkHolder(m.To), chain.CheckAmount(m.Amount)) }

func checkHolder(account chain.Address) error {
	if account.IsZero() || IsHarbors(account) {
		return errors.New("it must name an account, other than Harbor's own")
	}
	return nil
}

// Mint adds to the supply. Its event is a transfer from nobody, which every reader of balances already adds up.
var Mint = NewOperation("harbor-mint", asIssuer(func(c *Context, m Minting) error {
	supply, limit := c.Supply(), issueCell.Get(c.bank()).Cap
	if supply+m.Amount > limit {
		return ErrOverCap.Because("the supply is %d, and its cap is %d", supply, limit)
	}
	if err := cmp.Or(c.CheckPayee(m.To), c.permit(MoveMint, c.Ledger, chain.Address{}, m.To, m.Amount, 0)); err != nil {
		return err
	}
	c.create(m.To, m.Amount)
	c.emit(chain.Event{Kind: chain.EventTransfer, To: m.To, Amount: m.Amount})
	return nil
})).SinceRules(chain.ProvenRules).Touching(func(h *Hints, m Minting) { h.Account(m.To) })

// A Redemption destroys funds that the issuer holds.
type Redemption struct {
	Amount uint64 `json:"amount"`
}

// Check refuses a redemption that could never succeed.
func (r Redemption) Check() error { return chain.CheckAmount(r.Amount) }

// Redeem takes from the supply.
var Redeem = NewOperation("harbor-burn", asIssuer(func(c *Context, r Redemption) error {
	return c.Burn(c.Sender, r.Amount)
})).SinceRules(chain.ProvenRules).Spending(func(_ *View, r Redemption) uint64 { return r.Amount })

// A Freezing stops an account from sending and receiving the currency, or lets it again.
type Freezing struct {
	Account chain.Address `json:"account"`
	Frozen  bool          `json:"frozen"`
}

// Check refuses a freezing that could never succeed.
func (f Freezing) Check() error { return checkHolder(f.Account) }

// vitalRulings is how many of an issuer's rulings a full state cannot stop. A holder can fill the state, but cannot use these up.
const vitalRulings = 1 << 16

// Freeze holds at once on the issuer's ledger, and on each other once its decree has arrived.
var Freeze = NewOperation("harbor-freeze", asIssuer(func(c *Context, f Freezing) error {
	if f.Frozen && c.cannotBeFrozen(f.Account) {
		return ErrNotAllowed.Because("%v is the application's own account; pause the currency instead", f.Account)
	}
	if c.Rules >= chain.GuardedRules && heraldCell.Get(c.bank()).Rulings >= vitalRulings {
		c.WaiveVital()
	}
	rule(c.bank(), f.Account, f.Frozen)
	return nil
})).SinceRules(chain.ProvenRules).Vital()

// A Pausing stops every movement of the currency, or lets them go on.
type Pausing struct {
	Paused bool `json:"paused"`
}

// Pause is Freeze for all accounts at once.
var Pause = NewOperation("harbor-pause", asIssuer(func(c *Context, p Pausing) error {
	rule(c.bank(), everyone, p.Paused)
	return nil
})).SinceRules(chain.ProvenRules).Vital()

// An Allowance lets the currency go to a ledger and its successors, or stops more from going there.
type Allowance struct {
	Ledger  chain.LedgerID `json:"ledger_id"`
	Allowed bool           `json:"allowed"`
}

// Allow is enforced by the provider, through which every transfer goes. What a ledger already holds can always leave it.
var Allow = NewOperation("harbor-allow", asIssuer(allow)).SinceRules(chain.ProvenRules).Vital()

// A CurrencyReport describes a ledger's own currency.
type CurrencyReport struct {
	Asset  chain.Asset `json:"asset"`
	Supply uint64      `json:"supply"`
	// Abroad is the part of the supply that other ledgers hold.
	Abroad uint64 `json:"abroad"`
	// Issue is absent if the currency has no issuer. Its supply can then only fall.
	Issue        *Issue        `json:"issue,omitempty"`
	Paused       bool          `json:"paused"`
	Destinations []Destination `json:"destinations"`
	// Rulings counts the freezes and pauses, and their ends. A destination has been sent all once its Told is as high.
	Rulings uint64 `json:"rulings,omitempty"`
	// SentAgain are the destinations with a Refusal that have since been sent all that they refused, and have yet to answer.
	// One on version 5 of the rules answers only if it refuses again.
	SentAgain []chain.LedgerID `json:"sent_again,omitempty"`
}

// OwnCurrency is a query that every ledger answers.
var OwnCurrency = NewQuery("harbor-currency", func(v *View, _ struct{}) (CurrencyReport, error) {
	report := CurrencyReport{Asset: v.Currency(), Supply: v.Supply(), Abroad: v.Balance(abroad), Destinations: []Destination{}}
	if issue := issueCell.Get(v.bank()); !issue.Issuer.IsZero() {
		report.Issue, report.Paused = &issue, bans.Has(v.bank(), Ban{report.Asset, everyone})
		h := heraldCell.Get(v.bank())
		report.Destinations, report.Rulings = append(report.Destinations, h.Destinations...), h.Rulings
		report.SentAgain = sentAgain(v.bank(), h)
	}
	return report, nil
})
