package app

import (
	"math"

	"harbor/chain"
)

// A transfer pays its fee on its origin, which may be free. So from version 7 of the rules, the state that arrivals add goes
// on their origin's tab. Unpaid tabs have a quarter of the state's limit between them, and no origin can take another's
// part of that. This file is for programs that run applications.

// ErrTabFull sends back a transfer for whose new state its origin has neither room on its tab nor funds in chain.TabAccount.
var ErrTabFull = NewFailure("origin_tab_full")

type tab struct {
	// Owed is the bytes that nobody has paid for, and Prepaid what is left of the last KiB that was.
	Owed, Prepaid uint64
	// FreeBans counts the origin's freezes and its pause that take none of the ledger's room.
	FreeBans uint64
	// Unlisted counts its freezes of which the ledger has only a fingerprint.
	Unlisted uint64
}

const tabName = "tab"

var (
	tabs      = NewMap[chain.Asset, tab](tabName)
	owedByAll = NewCell[uint64]("tabs")
)

// TabTerms are what a ledger allows and charges its neighbours.
type TabTerms struct {
	// Limit is that of the state, in bytes, and Price that of chain.PricedBytes.
	Limit, Price uint64
	// IsCrowded keeps each origin to its own part.
	IsCrowded bool
}

// MostNeighbours is for how many origins a ledger keeps room. Blocks depend on it, so it does not follow chain.MaxLedgers.
const MostNeighbours = 256

// allow reports whether an origin may owe so much, while all owe so much. An eighth of the limit is divided among
// MostNeighbours. Another eighth is common, and there the origin's own debt counts a third more,
// so that it leaves a quarter to the next.
func (t TabTerms) allow(own, all uint64) bool {
	eighth := t.Limit / 8
	return own <= eighth/MostNeighbours || !t.IsCrowded && all+own/3 <= eighth
}

// OwedByAll returns the sum of all origins' tabs, in bytes.
func OwedByAll(v *View) uint64 { return owedByAll.Get(v.bank()) }

// ChargeTab puts new bytes on an origin's tab. If that has no room, it burns their price from the origin's chain.TabAccount.
func (r *Run) ChargeTab(c *Context, origin chain.Asset, growth uint64, terms TabTerms) error {
	bank := c.bank()
	t, _ := tabs.Get(bank, origin)
	if all := owedByAll.Get(bank) + growth; terms.allow(t.Owed+growth, all) {
		t.Owed += growth
		owedByAll.Set(bank, all)
		tabs.Set(bank, origin, t)
		return nil
	}
	if t.Prepaid < growth {
		kib := (growth - t.Prepaid + chain.PricedBytes - 1) / chain.PricedBytes
		// Were it free, the tab would bound nothing.
		price := chain.Event{Kind: chain.EventBurn, From: chain.TabAccount(origin), Amount: kib * max(terms.Price, 1)}
		if c.move(price) != nil {
			return ErrTabFull
		}
		t.Prepaid += kib * chain.PricedBytes
	}
	t.Prepaid -= growth
	tabs.Set(bank, origin, t)
	return nil
}

// RelieveTab takes up to so many bytes off an origin's tab, and reports whether it had any. It takes nothing from a
// transaction's budget of work.
func (r *Run) RelieveTab(c *Context, origin chain.Asset, bytes uint64) (wasOwed bool) {
	defer r.suspendMeter()()
	bank := c.bank()
	t, _ := tabs.Get(bank, origin)
	if t.Owed == 0 {
		return false
	}
	relief := min(bytes, t.Owed)
	t.Owed -= relief
	tabs.Set(bank, origin, t)
	owedByAll.Set(bank, owedByAll.Get(bank)-relief)
	return true
}

// carriers has the origin that brought a balance of a third ledger's currency, until its holder first spends some.
var carriers = NewMap[holdingKey, chain.Asset]("via")

// NoteCarrier is for a transfer that has given its recipient a new balance.
func (r *Run) NoteCarrier(c *Context, t *chain.Transfer) {
	if key := (holdingKey{t.To, t.Asset}); t.Asset != t.Origin && holdings.Has(c.bank(), key) {
		carriers.Set(c.bank(), key, t.Origin)
	}
}

// RelieveForSpending is RelieveTab for an account that has spent a foreign currency. The tab is the one that its balance
// went on the first time, and later that of the currency's own ledger.
func (r *Run) RelieveForSpending(c *Context, account chain.Address, asset chain.Asset, bytes uint64) (wasOwed bool) {
	defer r.suspendMeter()()
	key := holdingKey{account, asset}
	carrier, found := carriers.Get(c.bank(), key)
	if !found {
		return r.RelieveTab(c, asset, bytes)
	}
	before := r.growth
	carriers.Delete(c.bank(), key)
	return r.RelieveTab(c, carrier, bytes+uint64(before-r.growth))
}

func (r *Run) suspendMeter() (resume func()) {
	metered := r.meter
	r.meter = meter{left: math.MaxUint64}
	return func() { r.meter = metered }
}

// checkTabPayment refuses what a tab account could never burn: another ledger's currency, or anything on the tab's own ledger.
func (c *Context) checkTabPayment(kind string, asset chain.Asset, to chain.Address) error {
	origin, isTab := to.Tab()
	if !isTab || c.Rules < chain.WideRules {
		return nil
	}
	isUsable := c.isOwn(asset) && !c.isOwn(origin)
	if kind == MoveDeparture {
		// Only the destination knows which currency is its own.
		isUsable = !c.isOwn(asset)
	}
	if isUsable {
		return nil
	}
	return ErrNoKey.Because("%v pays for the transfers of ledger %d to another, and only in that one's own currency", to, origin)
}
