package app

import (
	"encoding/base64"
	"strings"

	"harbor/chain"
)

// A shared account has no keys on another ledger until its home invites it there. An invitation is a transfer from the account to
// itself, whose memo has the fingerprint of its keychain. Anybody can then open it there, by showing that keychain.

type invitation struct {
	Fingerprint chain.Hash
	Until       chain.Time
}

// invitations holds the newest of each account that has yet to be opened here.
var invitations = NewMap[chain.Address, invitation]("keys-invited")

// invitedWith returns the fingerprint of the keychain with which an account may be opened, or zero.
func invitedWith(bank *View, account chain.Address) (fingerprint chain.Hash) {
	if invited, _ := invitations.Get(bank, account); invited.Until >= bank.Time {
		fingerprint = invited.Fingerprint
	}
	return fingerprint
}

// InvitationLifetime is how long after its arrival an invitation can be used. The keys that it names may be replaced meanwhile.
const InvitationLifetime = 24 * 60 * chain.Minute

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
func (c *Context) takeInvitation(t *chain.Transfer) (isTaken bool) {
	if !isInvitation(t.Origin, t.From, t.To, t.Memo) || !IsUnopened(&c.View, t.To) {
		return false
	}
	fingerprint, _ := base64.RawURLEncoding.DecodeString(t.Memo[len(invitationPrefix):])
	if isTaken = len(fingerprint) == len(chain.Hash{}); isTaken {
		invitations.Set(c.bank(), t.To, invitation{chain.Hash(fingerprint), c.Time.Add(InvitationLifetime)})
	}
	return isTaken
}

// IsUnopened is for programs that run applications. It reports whether an account is a shared one that has no keys on this ledger.
func IsUnopened(v *View, account chain.Address) bool {
	_, isShared := account.Home()
	return isShared && v.Rules >= chain.ProvenRules && !keychains.Has(v.bank(), account)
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
	switch {
	case keychains.Has(c.bank(), o.Account):
		return ErrAccountExists.Because("%v is open on this ledger already", o.Account)
	case invitedWith(c.View.bank(), o.Account) != o.Keychain.Fingerprint():
		return ErrNotInvited.Because("no invitation of %v with those keys has reached this ledger in the last day", o.Account)
	}
	invitations.Delete(c.bank(), o.Account)
	install(c, o.Account, o.Keychain)
	return nil
}).SinceRules(chain.ProvenRules)
