package app

import (
	"encoding/binary"
	"iter"
	"slices"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// BankNamespace holds the balances, the supply and the transfers under way. Only this package writes
// there, so that no application can make funds.
const BankNamespace = "b/"

const (
	balancePrefix = BankNamespace + "/"
	supplyKey     = BankNamespace + "supply"
)

func (v *View) balanceKey(account chain.Address) []byte {
	const size = len(balancePrefix) + len(account)
	// Copies of a constant size are a few instructions, where append would make a call.
	key := slices.Grow(v.scratch[:0], size)[:size]
	copy(key, balancePrefix)
	*(*chain.Address)(key[len(balancePrefix):]) = account
	return key
}

func (v *View) number(key []byte) uint64 {
	value, _ := v.get(key)
	n, _ := binary.Uvarint(value)
	return n
}

// setNumber keeps a zero: an account that has staked or lent all its funds must still be known.
func (c *Context) setNumber(key []byte, n uint64) {
	c.run.value = binary.AppendUvarint(c.run.value[:0], n)
	c.write(key, c.run.value)
}

// Balance returns what an account holds.
func (v *View) Balance(account chain.Address) uint64 {
	if guest.IsInside {
		return guest.Number(abi.Balance, abi.Order{From: account})
	}
	return v.number(v.balanceKey(account))
}

// HasAccount reports whether an account was ever funded or opened here. No other may send a transaction.
func (v *View) HasAccount(account chain.Address) bool {
	if guest.IsInside {
		return guest.Is(abi.HasAccount, abi.Order{From: account})
	}
	_, found := v.get(v.balanceKey(account))
	return found
}

// OpenAccount lets an account send transactions although it has never held funds, as the owner of
// something else must.
func (c *Context) OpenAccount(account chain.Address) {
	if guest.IsInside {
		guest.Ask(abi.OpenAccount, abi.Order{From: account})
		return
	}
	if !account.IsZero() && !c.HasAccount(account) {
		c.setNumber(c.balanceKey(account), 0)
	}
}

// Supply returns the sum of all balances.
func (v *View) Supply() uint64 {
	if guest.IsInside {
		return guest.Number(abi.Supply, abi.Order{})
	}
	return v.number([]byte(supplyKey))
}

// Balances yields every account, in order of address, starting at from.
func (v *View) Balances(from chain.Address) iter.Seq2[chain.Address, uint64] {
	if guest.IsInside {
		return askForAmounts(abi.NextBalance, from)
	}
	return func(yield func(chain.Address, uint64) bool) {
		for key, value := range v.scan([]byte(balancePrefix), append([]byte(balancePrefix), from[:]...)) {
			amount, _ := binary.Uvarint(value)
			if !yield(chain.Address(key[len(balancePrefix):]), amount) {
				return
			}
		}
	}
}

// Transfer moves funds. The application decides whose funds a sender may move.
func (c *Context) Transfer(from, to chain.Address, amount uint64) error {
	if guest.IsInside {
		return askToMove(abi.Transfer, abi.Order{From: from, To: to, Amount: amount}, "")
	}
	if err := c.permit(MovePayment, c.Ledger, from, to, amount, 0); err != nil {
		return err
	}
	return c.move(chain.Event{Kind: chain.EventTransfer, From: from, To: to, Amount: amount})
}

// Burn destroys funds.
func (c *Context) Burn(from chain.Address, amount uint64) error {
	if guest.IsInside {
		return askToMove(abi.Burn, abi.Order{From: from, Amount: amount}, "")
	}
	if err := c.permit(MoveBurn, c.Ledger, from, chain.Address{}, amount, 0); err != nil {
		return err
	}
	return c.move(chain.Event{Kind: chain.EventBurn, From: from, Amount: amount})
}

// abroad is a copy that no application can change.
var abroad = chain.Abroad

// move keeps an application from spending again what other ledgers hold, and from losing funds among that.
func (c *Context) move(event chain.Event) error {
	if event.From == abroad {
		return errAbroad
	}
	if event.To == abroad && c.Rules >= chain.FairRules {
		return errNoKey(abroad)
	}
	return c.moveAny(&event)
}

// moveAny keeps an application from spending what backs the accounts' fee credit.
func (c *Context) moveAny(event *chain.Event) error {
	if event.From == creditPool && c.Rules >= chain.FairRules {
		return errCredit
	}
	return c.shift(event)
}

// shift needs no overflow check: no balance exceeds the supply, which is below 2^53.
func (c *Context) shift(event *chain.Event) error {
	if event.Amount == 0 {
		return nil
	}
	if event.To.IsZero() && event.Kind != chain.EventBurn {
		return ErrInvalid.Because("the funds have no recipient")
	}
	key := c.balanceKey(event.From)
	held := c.number(key)
	if held < event.Amount {
		return ErrInsufficientFunds.Because("%v holds %d, not %d", event.From, held, event.Amount)
	}
	c.setNumber(key, held-event.Amount)
	if event.Kind == chain.EventBurn {
		c.setNumber([]byte(supplyKey), c.Supply()-event.Amount)
	} else {
		key = c.balanceKey(event.To)
		c.setNumber(key, c.number(key)+event.Amount)
	}
	c.emit(*event)
	return nil
}

// Fund gives an account new funds in a ledger's first state. It needs the Store itself, which no
// running application has.
func Fund(store Store, account chain.Address, amount uint64) error {
	c := NewRun(store).Context(Namespace, Moment{})
	switch {
	case account.IsZero():
		return ErrInvalid.Because("the funds have no recipient")
	case amount > chain.MaxAmount-c.Supply():
		return ErrInvalid.Because("the supply would pass its limit of %d", chain.MaxAmount)
	}
	c.create(account, amount)
	return nil
}

func (c *Context) create(account chain.Address, amount uint64) {
	total := c.Balance(account) + amount
	c.setNumber(c.balanceKey(account), total)
	c.setNumber([]byte(supplyKey), c.Supply()+amount)
}

// A BalanceRequest asks for one account's balance.
type BalanceRequest struct {
	Account chain.Address `json:"account"`
}

var errNoAccount = ErrInvalid.Because("the request names no account")

// Balance and Supply are the queries that every ledger answers.
var (
	Balance = NewQuery("balance", func(v *View, r BalanceRequest) (uint64, error) {
		if r.Account.IsZero() {
			return 0, errNoAccount
		}
		return v.Balance(r.Account), nil
	})
	Supply = NewQuery("supply", func(v *View, _ struct{}) (uint64, error) { return v.Supply(), nil })
)
