package app

import "harbor/chain"

// Operators may give up the provider's block that confirms a transfer. Were the transfer gone from its origin, the provider's
// books could never count it. So from version 6 of the rules a consumer retains it, until a later block confirms it too.
// It takes no room in the exit, nor of the state's limit. This file is for programs that run applications.

// A retention says which transfers are retained: those after the first From, and up to Port.Confirmed.
type retention struct {
	From uint64
	// Taken is how many the provider had taken, in its block of the time At.
	Taken uint64
	At    chain.Time
}

const retainedName = "retained"

var (
	// retained precedes outgoing.
	retained    = NewMap[uint64, chain.Transfer](retainedName)
	retentionOf = NewMap[struct{}, retention]("retention")
)

// Retained is Offered for a transfer that the provider has confirmed.
func Retained(v *View, after uint64) (chain.Transfer, bool) { return retained.Get(v.bank(), after) }

func (c *Context) retains() bool {
	return c.Rules >= chain.GuardedRules && c.Ledger != chain.ProviderID
}

// Reconfirm drops the retained transfers that two of the provider's blocks have counted. It comes before Confirm.
func (r *Run) Reconfirm(c *Context, taken uint64, at chain.Time) {
	if !c.retains() {
		return
	}
	bank, confirmed := c.bank(), c.Port().Confirmed
	last, found := retentionOf.Get(bank, struct{}{})
	if !found {
		own := DatingOf(&c.View)
		last.From, own.Retains = confirmed, true
		r.SetDating(c, own)
	} else if at <= last.At {
		return
	}
	for end := min(last.Taken, taken, confirmed, last.From+ExitRoom); last.From < end; last.From++ {
		retained.Delete(bank, last.From)
	}
	retentionOf.Set(bank, struct{}{}, retention{last.From, taken, at})
}

// retainRefusal keeps the provider from delivering a transfer that has been refunded, if it takes that again.
func retainRefusal(bank *Context, t *chain.Transfer) {
	if bank.retains() && retained.Has(bank, t.Number-1) {
		retained.Set(bank, t.Number-1, *t)
	}
}
