package app

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"harbor/chain"
)

// A shared account has no keys on another ledger until its home invites it there. An invitation is a transfer from the account to
// itself, whose memo has the fingerprint of its keychain and a deadline. Until then anybody can open it there, by showing that keychain.
// This file has the memo and the destination's side. The home's side is in inviting.go.

const invitationPrefix = "keys:"

var inMemo = base64.RawURLEncoding

// Invitation returns the memo that invites an account with this keychain to a transfer's destination. The home adds the deadline.
func (k Keychain) Invitation() string {
	fingerprint := k.Fingerprint()
	return invitationPrefix + inMemo.EncodeToString(fingerprint[:])
}

func withDeadline(memo string, until chain.Time) string {
	return memo + ":" + inMemo.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(until)))
}

func isInvitation(t *chain.Transfer) bool {
	home, isShared := t.From.Home()
	return isShared && home == t.Origin && t.From == t.To && strings.HasPrefix(t.Memo, invitationPrefix)
}

type invitation struct {
	Fingerprint chain.Hash
	Until       chain.Time
	// Asset is that which came with it.
	Asset chain.Asset
}

func invitationIn(t *chain.Transfer) (_ invitation, isWhole bool) {
	keys, deadline, _ := strings.Cut(t.Memo[len(invitationPrefix):], ":")
	fingerprint, _ := inMemo.DecodeString(keys)
	until, _ := inMemo.DecodeString(deadline)
	if len(fingerprint) != len(chain.Hash{}) || len(until) != 8 {
		return invitation{}, false
	}
	return invitation{chain.Hash(fingerprint), chain.Time(binary.BigEndian.Uint64(until)), t.Asset}, true
}

// invitations holds the newest of each account that has yet to be opened here.
var invitations = NewMap[chain.Address, invitation]("keys-invited")

// liveInvitation returns zero if an account may not be opened now.
func liveInvitation(bank *View, account chain.Address) invitation {
	if invited, _ := invitations.Get(bank, account); invited.Until >= bank.Time {
		return invited
	}
	return invitation{}
}

// ErrInvitedByLaterID sends back an invitation that names a successor by its own id. The home hears from a ledger only under the first
// id of its line, and cannot match the two.
var ErrInvitedByLaterID = NewFailure("invitation_needs_first_id")

// takeInvitation refuses each that its home would wait for in vain, since the home holds the keys until it is used or back.
// An account that is open stays as it is, so that a fault of its home cannot reach what it holds here.
func (c *Context) takeInvitation(t *chain.Transfer) error {
	invited, isWhole := invitationIn(t)
	switch {
	case !IsUnopened(&c.View, t.To):
		return errOpenAlready(t.To)
	case t.Destination != c.Currency():
		return ErrInvitedByLaterID.Because("an invitation must name this ledger as %d", c.Currency())
	case !isWhole || invited.Until < c.Time:
		return errNoKey(t.To)
	}
	invitations.Set(c.bank(), t.To, invited)
	return nil
}

func errOpenAlready(account chain.Address) error {
	return ErrAccountExists.Because("%v is open on this ledger already", account)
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
// One unit of the invitation then goes back to the account at home, which so learns that it has been used.
var OpenInvited = NewOperation("harbor-open", func(c *Context, o Opening) error {
	invited := liveInvitation(c.View.bank(), o.Account)
	switch {
	case keychains.Has(c.bank(), o.Account):
		return errOpenAlready(o.Account)
	case invited.Fingerprint != o.Keychain.Fingerprint():
		return ErrNotInvited.Because("this ledger has no invitation of %v with those keys, or it has lapsed", o.Account)
	}
	invitations.Delete(c.bank(), o.Account)
	install(c, o.Account, o.Keychain)
	home, _ := o.Account.Home()
	// If the unit cannot leave, as in a freeze, the home waits for the deadline or for a later transfer.
	_, _ = c.run.Try(c.meter.left, func() error {
		_, err := c.Send(o.Account, Remittance{Ledger: home, To: o.Account, Asset: invited.Asset, Amount: 1, Memo: "opened"})
		return err
	})
	return nil
}).SinceRules(chain.ProvenRules)
