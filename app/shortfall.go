package app

import "harbor/chain"

// If operators give up a block whose transfers the provider has taken, those funds exist twice, but the account for funds
// abroad lacks them. Once they have come home, it is too short for a later return. From version 6 of the rules
// the supply then grows by the difference, or that return's sender would lose all of it.

// skipped has the runs of numbers that only such blocks used. The key is a run's last number, and the value the one before its first.
var skipped = NewMap[uint64, uint64]("skipped")

// coverReturn relies on the provider's books, which send no more of a currency home than has left.
func (c *Context) coverReturn(t *chain.Transfer) {
	if !c.retains() || !c.isOwn(t.Asset) {
		return
	}
	missing := t.Amount - min(t.Amount, c.Balance(abroad))
	if missing > 0 && missing <= chain.MaxAmount-c.Supply() && c.hasSent(t.Number) {
		c.create(abroad, missing)
		c.emit(chain.Event{Kind: chain.EventTransfer, To: abroad, Amount: missing})
	}
}

// hasSent is false for a transfer that was given up, whose sender has the funds already.
func (c *Context) hasSent(number uint64) bool {
	for last := range skipped.KeysFrom(c.bank(), number) {
		before, _ := skipped.Get(c.bank(), last)
		return number <= before
	}
	return number <= c.Port().Sent
}
