package app

import (
	"fmt"
	"iter"

	"harbor/chain"
)

// The failures of a movement that an issuer has stopped.
var (
	ErrFrozen = NewFailure("account_frozen")
	ErrPaused = NewFailure("currency_paused")
)

// everyone stands for a pause among the frozen accounts.
var everyone chain.Address

var (
	// bans has the frozen accounts and the pauses of the ledger's own currency, and those that other ledgers have decreed.
	bans = NewMap[Ban, struct{}]("ban")
	// everBanned is set with the first ban.
	everBanned = NewCell[bool]("banned")
)

// A Ban names an account that may not send or receive an asset.
type Ban struct {
	Asset   chain.Asset   `json:"asset"`
	Account chain.Address `json:"account,omitzero"`
}

func (c *Context) checkBans(books *View, m *Movement) error {
	if m.Asset == c.run.currency && !c.run.hasIssuer {
		// Any issuer can send a ledger a freeze, which would otherwise slow all its payments.
		return nil
	}
	if bans.Has(books, Ban{m.Asset, everyone}) {
		return ErrPaused.Because("the issuer has paused asset %d", m.Asset)
	}
	for _, account := range [...]chain.Address{m.From, m.To} {
		switch {
		case !bans.Has(books, Ban{m.Asset, account}):
		case m.Asset == c.run.currency && c.cannotBeFrozen(account):
			// It was frozen under earlier rules, or before the application named it.
			rule(c.bank(), account, false)
		default:
			return ErrFrozen.Because("the issuer of asset %d has frozen %v", m.Asset, account)
		}
	}
	return c.checkUnlisted(books, m)
}

// cannotBeFrozen is true of the application's own accounts. Nobody could pay the application what it owes, while its deadlines
// would run on.
func (c *Context) cannotBeFrozen(account chain.Address) bool {
	isOwn := c.run.application.IsKeyless
	return c.Rules >= chain.GuardedRules && isOwn != nil && !IsUnopened(&c.View, account) && isOwn(&c.View, account)
}

// kind returns the decree that begins or ends the ban.
func (b Ban) kind(isInForce bool) string {
	switch {
	case b.Account == everyone && isInForce:
		return chain.DecreePause
	case b.Account == everyone:
		return chain.DecreeResume
	case isInForce:
		return chain.DecreeFreeze
	}
	return chain.DecreeUnfreeze
}

func (b Ban) set(bank *Context, isInForce bool) (changed bool) {
	if bans.Has(bank, b) == isInForce {
		return false
	}
	if isInForce {
		bans.Set(bank, b, struct{}{})
		everBanned.Set(bank, true)
		bank.run.hasBans = true
	} else {
		bans.Delete(bank, b)
	}
	bank.emit(chain.Event{Kind: b.kind(isInForce), To: b.Account, Subject: fmt.Sprint(uint32(b.Asset))})
	return true
}

// AllBans is for programs that audit a state. It yields the bans of every asset, with no Account for a pause.
func AllBans(v *View) iter.Seq2[Ban, struct{}] { return bans.All(v.bank()) }

// A BansPage says what an asset's issuer has stopped on one ledger.
type BansPage struct {
	Paused bool            `json:"paused"`
	Frozen []chain.Address `json:"frozen"`
	// Next is the request for the following page, if there is one.
	Next *Ban `json:"next,omitempty"`
}

const frozenPerPage = 256

// Bans is a query that every ledger answers. It lists the frozen accounts from the request's on.
var Bans = NewQuery("harbor-frozen", func(v *View, from Ban) (BansPage, error) {
	if v.Rules >= chain.GuardedRules && v.isOwn(from.Asset) {
		from.Asset = v.Currency()
	}
	page := BansPage{Paused: bans.Has(v.bank(), Ban{from.Asset, everyone}), Frozen: []chain.Address{}}
	for ban := range bans.Within(v.bank(), from, 1) {
		if len(page.Frozen) == frozenPerPage {
			page.Next = &ban
			break
		}
		if ban.Account != everyone {
			page.Frozen = append(page.Frozen, ban.Account)
		}
	}
	return page, nil
})
