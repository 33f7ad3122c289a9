package app

import (
	"encoding/base64"
	"strings"

	"harbor/chain"
)

// A shared account has no keys on another ledger until its home invites it there. An invitation is a transfer from the account to
// itself, whose memo has the fingerprint of its keychain. Anybody can then open it there, by showing that keychain.

// invitations holds the fingerprint for each account that has been invited here, and has yet to be opened.
var invitations = NewMap[chain.Address, chain.Hash]("keys-invited")

const invitationPrefix = "keys:"

// Invitation returns the memo that invites an account with this keychain to a transfer's destination.
func (k Keychain) Invitation() string {
	fingerprint := k.Fingerprint()
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(fingerprint[:])
}

func isInvitation(origin chain.Asset, from, to chain.Address, memo string) bool {
	home, isShared := from.Home()
	return isShared && home == origin && from == to && strings.HasPrefix(memo, invitationPrefix)
}

// checkInvitation lets no other keys be named than the account's own. So a session key that may send funds cannot name itself.
func (c *Context) checkInvitation(origin chain.Asset, from chain.Address, r *Remittance) error {
	if c.Rules >= chain.ProvenRules && isInvitation(origin, from, r.To, r.Memo) && r.Memo != keychainOf(c.bank(), from).Invitation() {
		return ErrNotAllowed.Because("the invitation names other keys than those of %v", from)
	}
	return nil
}

// takeInvitation leaves an account that is open as it is, so that a fault of its home cannot reach what it holds here.
func (c *Context) takeInvitation(t *chain.Transfer) {
	if c.Rules < chain.ProvenRules || !isInvitation(t.Origin, t.From, t.To, t.Memo) || keychains.Has(c.bank(), t.To) {
		return
	}
	if fingerprint, _ := base64.RawURLEncoding.DecodeString(t.Memo[len(invitationPrefix):]); len(fingerprint) == len(chain.Hash{}) {
		invitations.Set(c.bank(), t.To, chain.Hash(fingerprint))
	}
}

// IsUninvited is for programs that run applications. It reports whether an account is a shared one that nobody could use on this ledger.
func IsUninvited(v *View, account chain.Address) bool {
	_, isShared := account.Home()
	return isShared && v.Rules >= chain.ProvenRules && !keychains.Has(v.bank(), account) && !invitations.Has(v.bank(), account)
}

// An Opening shows the keychain with which an account was invited.
type Opening struct {
	Account  chain.Address `json:"account"`
	Keychain Keychain      `json:"keychain"`
}

// Check refuses a keychain under which nobody could act.
func (o Opening) Check() error { return o.Keychain.Check() }

// ErrNotInvited refuses to open an account with other keys than its home has named.
var ErrNotInvited = NewFailure("account_not_invited")

// OpenInvited gives an invited account its keys on this ledger. Any sender may do that.
var OpenInvited = NewOperation("harbor-open", func(c *Context, o Opening) error {
	switch invited, _ := invitations.Get(c.bank(), o.Account); {
	case keychains.Has(c.bank(), o.Account):
		return ErrAccountExists.Because("%v is open on this ledger already", o.Account)
	case invited != o.Keychain.Fingerprint():
		return ErrNotInvited.Because("no invitation of %v with those keys has reached this ledger", o.Account)
	}
	invitations.Delete(c.bank(), o.Account)
	install(c, o.Account, o.Keychain)
	return nil
}).SinceRules(chain.ProvenRules)
