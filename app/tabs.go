package app

import (
	"math"

	"harbor/chain"
	"harbor/codec"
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
	bank, metered := c.bank(), r.meter
	defer func() { r.meter = metered }()
	r.meter = meter{left: math.MaxUint64}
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

// mostFreeBans is how many accounts an issuer can have frozen on another ledger at no charge, though they hold none of its currency there.
const mostFreeBans = 8192

var banBytes = EntrySize(len(BankNamespace+bans.prefix)+4+len(chain.Address{}), 0)

// isFreeBan is true of every ban that stops funds which are on the ledger. A frozen holder keeps its balance, whose
// bytes were paid for or are on a tab, so there can be no more of those bans than balances.
func isFreeBan(bank *Context, b Ban) bool {
	t, _ := tabs.Get(bank, b.Asset)
	return t.FreeBans < mostFreeBans || b.Account == everyone || holdings.Has(bank, holdingKey{b.Account, b.Asset})
}

// setForeign begins or ends a ban of another ledger's. One that is free leaves the state's size as it is.
func (b Ban) setForeign(bank *Context, isInForce bool) {
	if !b.set(bank, isInForce) || bank.Rules < chain.WideRules {
		return
	}
	switch t, _ := tabs.Get(bank, b.Asset); {
	case isInForce && isFreeBan(bank, b):
		t.FreeBans++
		tabs.Set(bank, b.Asset, t)
		bank.run.growth -= banBytes
	case !isInForce && t.FreeBans > 0:
		t.FreeBans--
		tabs.Set(bank, b.Asset, t)
		bank.run.growth += banBytes
	}
}

func sizeOfFreeBans(storedTab []byte) int64 {
	t, _ := codec.Decode[tab](storedTab)
	return int64(t.FreeBans) * banBytes
}

// A Forewarning is a freeze or a pause that waits in the provider's queue for a ledger. Packets bring it ahead of its turn.
type Forewarning struct {
	Ban
	// Number is that of the transfer which carries it.
	Number uint64
}

// HeedAhead begins a ban whose decree is still on its way. That decree comes later all the same, as does whatever ends
// the ban, so the ledger needs no record of having been early.
func (r *Run) HeedAhead(c *Context, f Forewarning) {
	if bank := c.bank(); f.Number > highestHad(bank, f.Asset) && isFreeBan(bank, f.Ban) {
		f.setForeign(bank, true)
	}
}
