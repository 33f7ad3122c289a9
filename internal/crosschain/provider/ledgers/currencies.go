package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// MaxCurrencies bounds the ledgers that a network launches in its life, apart from successors. Each holder's
// rewards have an entry for every currency that ever paid a fee, and a claim must be able to read them all.
const MaxCurrencies = 2048

// currencies counts from version 6 of the rules.
var currencies = app.NewCell[uint32]("currencies")

func (r *Record) countCurrency(c *app.Context) {
	if c.Rules >= chain.GuardedRules && CurrencyOf(c, r.ID) == r.ID {
		currencies.Set(c, currencies.Get(c)+1)
	}
}

// CheckNewCurrency is for a launch that succeeds no ledger. Those that are pending already may pass the bound, by MaxPending.
func CheckNewCurrency(c *app.Context) error {
	if c.Rules >= chain.GuardedRules && currencies.Get(c) >= MaxCurrencies {
		return ErrNoRoom.Because("the network has launched %d currencies, and now takes only successors", MaxCurrencies)
	}
	return nil
}
