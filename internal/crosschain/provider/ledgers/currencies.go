package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// Each holder's rewards have an entry for every currency that ever paid a fee, and a claim must be able to read them all.
const (
	// UncountedIDs is how many ids are given out before currencies are counted. Their number bounds those currencies.
	UncountedIDs = 1024
	// MaxCounted bounds the later ledgers that start, apart from successors.
	MaxCounted = 2048
)

// currencies counts from version 6 of the rules. Ids alone would not do, since anybody can use them up by launches that lapse.
var currencies = app.NewCell[uint32]("currencies")

func (r *Record) countCurrency(c *app.Context) {
	if c.Rules >= chain.GuardedRules && r.ID > UncountedIDs && CurrencyOf(c, r.ID) == r.ID {
		currencies.Set(c, currencies.Get(c)+1)
	}
}

// CheckNewCurrency is for a launch that succeeds no ledger. Those that are pending already may pass the bound, by MaxPending.
func CheckNewCurrency(c *app.Context) error {
	if c.Rules >= chain.GuardedRules && currencies.Get(c) >= MaxCounted {
		return ErrNoRoom.Because("the network has launched all the currencies that it has room for, and now takes only successors")
	}
	return nil
}
