package app

import "harbor/chain"

// The kinds of Movement.
const (
	MovePayment     = "payment"
	MoveMint        = "mint"
	MoveBurn        = "burn"
	MoveSponsorship = "sponsorship"
	MoveDeparture   = "departure"
	MoveArrival     = "arrival"
)

// A Movement is funds that are about to change hands.
type Movement struct {
	Kind string `max:"32"`
	// Asset is View.Currency for the ledger's own.
	Asset chain.Asset
	// From is zero in a mint, and To in a burn. In an arrival From is on Ledger, and in a departure To is.
	From, To chain.Address
	Amount   uint64
	Ledger   chain.LedgerID
}

// permit comes before every movement but a fee, a price and the return of a transfer. Those cannot be refused: a
// block has already taken the transaction, and a return has nowhere else to go.
func (c *Context) permit(kind string, asset chain.Asset, from, to chain.Address, amount uint64, ledger chain.LedgerID) error {
	if c.run.IsGuarded() {
		if err := c.judge(Movement{kind, asset, from, to, amount, ledger}); err != nil {
			return err
		}
	}
	if err := c.checkTabPayment(kind, asset, to); err != nil {
		return err
	}
	// What an application gives from its own accounts is a fee.
	if to != feePool || kind == MoveDeparture || from != c.Sender {
		return nil
	}
	return c.checkGift(asset)
}

// checkGift keeps a user's gift out of a consumer's fee pool, unless its currency is known to be allowed on the provider.
// The pool passes on all that it holds.
func (c *Context) checkGift(asset chain.Asset) error {
	if c.Rules < chain.GuardedRules || c.Ledger == chain.ProviderID {
		return nil
	}
	if books := c.run.books(c.Moment); books.isOwn(asset) {
		h := heraldCell.Get(books)
		if at := h.find(chain.ProviderID); issueCell.Get(books).Issuer.IsZero() || at >= 0 && h.Destinations[at].Allowed {
			return nil
		}
	}
	return ErrNoKey.Because("this ledger's fee pool cannot pass that currency on; to give it to the stakers, send it to the same account on the provider")
}

// IsGuarded is false if nothing could refuse a movement, which spares most ledgers a look for each.
func (r *Run) IsGuarded() bool { return r.hasBans || r.application.CheckMove != nil }

// PermitArrival is for programs that run applications. It comes before a transfer's funds are in their account.
func PermitArrival(c *Context, t chain.Transfer) error {
	return c.permit(MoveArrival, t.Asset, t.From, t.To, t.Amount, t.Origin)
}

func (c *Context) judge(m Movement) error {
	// Fees on their way to the stakers are still fees. A frozen staker's share is frozen once it has it.
	isFee := m.From == feePool && (c.namespace != Namespace || c.Ledger == chain.ProviderID)
	if m.Amount == 0 || isFee {
		return nil
	}
	books := c.run.books(c.Moment)
	if m.Asset == c.Ledger {
		m.Asset = c.run.currency
	}
	if err := c.checkBans(books, &m); err != nil {
		return err
	}
	if hook := c.run.application.CheckMove; hook != nil {
		return hook(&c.View, m)
	}
	return nil
}

// books reads the bank free of charge. A leader may try a transaction and drop it, so whether a run looks for
// bans at all can differ between nodes, and must not show in the work that they count.
func (r *Run) books(at Moment) *View {
	if r.unmetered == nil {
		r.unmetered = NewUnmeteredView(r.store, BankNamespace, at)
		r.currency, r.hasIssuer = r.unmetered.Currency(), !issueCell.Get(r.unmetered).Issuer.IsZero()
	}
	return r.unmetered
}
