package app

import (
	"slices"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// ErrNoKey refuses what nobody could ever take out of an account again.
var ErrNoKey = NewFailure("account_has_no_key")

// These are copies that no application can change.
var (
	feePool = chain.FeePool
	closed  = [...]chain.Address{abroad, chain.StakePool, chain.DepositPool, creditPool}
)

// IsClosed reports whether an account is one of Harbor's own that no user may put funds in, on any ledger.
func IsClosed(account chain.Address) bool { return slices.Contains(closed[:], account) }

// IsHarbors reports whether an account is one of Harbor's own, which no key controls.
func IsHarbors(account chain.Address) bool { return account == feePool || IsClosed(account) }

func (c *Context) isHarborsOrUnopened(account chain.Address) bool {
	if guest.IsInside {
		return guest.Is(abi.IsHarbors, abi.Order{From: account})
	}
	return IsHarbors(account) || IsUnopened(&c.View, account)
}

// Serve tells the run whose block it is, so that it knows that application's accounts and whether it frees funds.
func (r *Run) Serve(a *Application) *Run {
	r.application = a
	state := NewUnmeteredView(r.store, Namespace, Moment{})
	r.hasCredits = state.Rules >= chain.FairRules && state.HasFeeCredits()
	r.hasBans = state.Rules >= chain.ProvenRules && everBanned.Get(state.bank())
	r.hasRekeyed = HasRekeyed(state)
	return r
}

// IsKeyless reports whether an account is one of Harbor's or the application's own, which no key controls, or a
// shared one that has no keys on this ledger. It is false before version 3 of Harbor's rules.
func (c *Context) IsKeyless(account chain.Address) bool {
	isOwn := c.run.application.IsKeyless
	isHarbors := c.isHarborsOrUnopened(account)
	return c.Rules >= chain.FairRules && (isHarbors || isOwn != nil && isOwn(&c.View, account))
}

// CheckPayee refuses an account in which a user's payment would be lost. That is any without a key but
// chain.FeePool, which passes all that it gets to the stakers.
func (c *Context) CheckPayee(account chain.Address) error {
	if c.IsKeyless(account) && account != feePool {
		return errNoKey(account)
	}
	return nil
}

func errNoKey(account chain.Address) error {
	return ErrNoKey.Because("no key controls %v, so the funds would be lost", account)
}

// arrive runs OnArrival. An account without a key may receive a transfer only if OnArrival passes it on.
func (a *Application) arrive(c *Context, t chain.Transfer) error {
	refusal, held := c.CheckPayee(t.To), uint64(0)
	if t.To == feePool && !guest.IsInside {
		refusal = c.checkGift(t.Asset)
	}
	if c.Rules >= chain.ProvenRules && isInvitation(&t) {
		if refusal = c.takeInvitation(&t); refusal != nil {
			return refusal
		}
	}
	if refusal != nil {
		held = c.AssetBalance(t.To, t.Asset)
	}
	if a.OnArrival != nil {
		if err := a.OnArrival(c, t); err != nil {
			return err
		}
	}
	if refusal != nil && c.AssetBalance(t.To, t.Asset)+t.Amount > held {
		return refusal
	}
	return nil
}
