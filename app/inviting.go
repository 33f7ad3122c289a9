package app

import (
	"slices"

	"harbor/chain"
)

// A home keeps a shared account's keys as they are for as long as an invitation that names them can be used.
// So keys that have been replaced open the account nowhere.

const (
	// InvitationLifetime is how long after it was sent an invitation can be used.
	InvitationLifetime = 10 * chain.Minute
	// ledgerClocksDiffer is ample for the difference between the times of two ledgers' newest blocks.
	ledgerClocksDiffer = chain.Minute
	maxInvitationsOut  = 32
)

// An invitationOut is one that may still be used, for all that its home knows.
type invitationOut struct {
	Transfer uint64
	Ledger   chain.LedgerID
	Until    chain.Time
}

type invitationList struct {
	Out []invitationOut `max:"32"`
}

var invitationsOut = NewMap[chain.Address, invitationList]("keys-inviting")

// ErrInvitationOut refuses a change of keys while the present ones could still open the account on another ledger.
var ErrInvitationOut = NewFailure("invitation_not_used_yet")

func liveInvitationsOut(bank *View, account chain.Address) []invitationOut {
	list, _ := invitationsOut.Get(bank, account)
	return slices.DeleteFunc(list.Out, func(out invitationOut) bool { return out.Until < bank.Time })
}

// checkInvitation lets no other keys be named than the account's own.
func (c *Context) checkInvitation(t *chain.Transfer) error {
	switch {
	case c.Rules < chain.ProvenRules || !isInvitation(t):
	case t.Memo != keychainOf(c.bank(), t.From).Invitation():
		return ErrNotAllowed.Because("the invitation names other keys than those of %v", t.From)
	case len(liveInvitationsOut(c.View.bank(), t.From)) == maxInvitationsOut:
		return ErrInvitationOut.Because("%v has %d unused invitations already", t.From, maxInvitationsOut)
	}
	return nil
}

// noteInvitation also gives a transfer that is an invitation its deadline.
func (c *Context) noteInvitation(t *chain.Transfer) {
	if c.Rules < chain.ProvenRules || !isInvitation(t) {
		return
	}
	out, until := liveInvitationsOut(c.View.bank(), t.From), c.Time.Add(InvitationLifetime)
	t.Memo = withDeadline(t.Memo, until)
	invitationsOut.Set(c.bank(), t.From, invitationList{append(out, invitationOut{t.Number, t.Destination, until.Add(ledgerClocksDiffer)})})
}

// settleInvitations forgets an invitation that has come back, and those to a ledger on which the account has shown itself to be open.
func (c *Context) settleInvitations(t *chain.Transfer) {
	if _, isShared := t.From.Home(); !isShared || t.From != t.To || c.Rules < chain.ProvenRules {
		return
	}
	list, found := invitationsOut.Get(c.bank(), t.From)
	list.Out = slices.DeleteFunc(list.Out, func(out invitationOut) bool {
		if t.Refusal != "" {
			return out.Transfer == t.Number
		}
		return out.Ledger == t.Origin
	})
	if len(list.Out) > 0 {
		invitationsOut.Set(c.bank(), t.From, list)
	} else if found {
		invitationsOut.Delete(c.bank(), t.From)
	}
}

func checkNoInvitationOut(bank *View, account chain.Address) error {
	if out := liveInvitationsOut(bank, account); len(out) > 0 {
		last := out[len(out)-1]
		return ErrInvitationOut.Because("this ledger has not heard that %v is open on ledger %d, and holds its keys until it does, or until %v", account, last.Ledger, last.Until)
	}
	return nil
}
