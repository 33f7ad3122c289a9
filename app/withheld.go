package app

import "harbor/chain"

// Operators may give up blocks whose transfers the provider has already taken. The ledger then gives their numbers to
// new transfers, which the provider would pass over. No block shows that this has happened, but one that replaces another always
// follows a stall. So from version 6 of the rules, what a ledger sends after a stall stays where the provider
// cannot read it, until the provider has said how many it took. Those whose numbers are used go back to their senders.

// ErrNumberUsed is why such a transfer is returned.
var ErrNumberUsed = NewFailure("transfer_number_used")

var (
	// withheldSince has the time of the block after the stall, until the release.
	withheldSince = NewMap[struct{}, chain.Time]("withheld-since")
	// withheld continues outgoing.
	withheld = NewMap[uint64, chain.Transfer]("withheld")
)

// WithheldSince returns since when a consumer has kept its new transfers from the provider, or 0 if it does not.
// It is for programs that run applications, as is Offered.
func WithheldSince(v *View) chain.Time {
	if v.Rules < chain.GuardedRules || v.Ledger == chain.ProviderID {
		return 0
	}
	since, _ := withheldSince.Get(v.bank(), struct{}{})
	return since
}

// Offered is View.Outgoing without the transfers that are withheld.
func Offered(v *View, after uint64) (chain.Transfer, bool) { return outgoing.Get(v.bank(), after) }

// Withhold keeps a consumer's transfers from the provider, from now until Release.
func (r *Run) Withhold(c *Context) {
	if WithheldSince(&c.View) == 0 {
		withheldSince.Set(c.bank(), struct{}{}, c.Time)
	}
}

// Reclaim takes back the oldest transfer that is withheld, if the provider has taken another under its number.
// React is as for Receive.
func (r *Run) Reclaim(c *Context, taken uint64, react func(chain.Transfer, int64) error) (found bool) {
	bank, position := c.bank(), c.Port().Confirmed
	t, found := withheld.Get(bank, position)
	if !found || position >= taken {
		return false
	}
	withheld.Delete(bank, position)
	c.changePort(func(_ *Context, port *Port) { port.Confirmed++ })
	if t.Refusal != "" {
		// It is another ledger's, on its way back, and has that one's number.
		c.post(&t)
		return true
	}
	if !t.IsDecree(c.Rules) {
		noteConfirmed(bank, &t)
	}
	t.Refusal = ErrNumberUsed.code
	r.take(c, t, func(growth int64) error { return react(t, growth) })
	return true
}

// Release offers the provider all that is withheld, unless some of it has a number that the provider has taken.
func (r *Run) Release(c *Context, taken uint64) {
	bank, port := c.bank(), c.Port()
	if last := min(taken, port.Sent); last > 0 && withheld.Has(bank, last-1) {
		return
	}
	for position := port.Sent; position > port.Confirmed; position-- {
		t, found := withheld.Get(bank, position-1)
		if !found {
			break
		}
		withheld.Delete(bank, position-1)
		outgoing.Set(bank, position-1, t)
	}
	if withheldSince.Delete(bank, struct{}{}); taken > port.Sent {
		r.SkipTransfers(c, taken, 0)
	}
}
