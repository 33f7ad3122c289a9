package app

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
)

// MaxSessions bounds the session keys that an account has on one ledger.
const MaxSessions = 8

// A Session lets one key act for an account by itself, within limits.
type Session struct {
	// Key is the address of the session key.
	Key   chain.Address `json:"key"`
	Until chain.Time    `json:"until"`
	// Operations are the kinds that it may send.
	Operations []string `json:"operations,omitempty" max:"16"`
	// Budgets are what may still leave the account through it, fees included. An asset that has none cannot be spent.
	Budgets []Budget `json:"budgets,omitempty" max:"4"`
	// PaysFees lets it sign for the account as the payer of others' transactions.
	PaysFees bool `json:"pays_fees,omitempty"`
}

// A Budget is an amount of one asset.
type Budget struct {
	Asset  chain.Asset `json:"asset"`
	Amount uint64      `json:"amount"`
}

// ownersOnly are the operations with which a session key could widen its own powers.
var ownersOnly = []string{"harbor-keys", "harbor-grant", "harbor-revoke", "harbor-propose", "harbor-approve"}

// Check refuses a session that could do nothing, or anything.
func (s Session) Check() error {
	if len(s.Operations) == 0 && !s.PaysFees {
		return errors.New("the session allows nothing")
	}
	if s.Until >= chain.EndOfTime {
		return errors.New("the session's end is not a time")
	}
	for _, kind := range s.Operations {
		if chain.CheckName(kind) != nil || slices.Contains(ownersOnly, kind) {
			return fmt.Errorf("a session cannot allow the operation %.40q", kind)
		}
	}
	for _, budget := range s.Budgets {
		if err := chain.CheckAmount(budget.Amount); err != nil {
			return err
		}
	}
	return checkIsKey(s.Key)
}

// left returns where the session keeps what it may still spend of an asset.
func (s *Session) left(asset chain.Asset) *uint64 {
	if i := slices.IndexFunc(s.Budgets, func(b Budget) bool { return b.Asset == asset }); i >= 0 {
		return &s.Budgets[i].Amount
	}
	return new(uint64)
}

type sessionList struct {
	All []Session `max:"8"`
}

var sessions = NewMap[chain.Address, sessionList]("keys-sessions")

func liveSessions(bank *View, account chain.Address) []Session {
	list, _ := sessions.Get(bank, account)
	return append([]Session{}, slices.DeleteFunc(list.All, func(s Session) bool { return s.Until < bank.Time })...)
}

func sessionOf(all []Session, key chain.Address) int {
	return slices.IndexFunc(all, func(s Session) bool { return s.Key == key })
}

// barsSession reports whether a key is an officer that needs others. If it had a session, anybody could cut the
// others' signatures off a transaction, and have it fail as the session's under the same id.
func (k Keychain) barsSession(rules uint32, key chain.Address) bool {
	return rules >= chain.GuardedRules && k.Threshold > 1 && slices.Contains(k.Keys, key)
}

// The failures of sessions.
var (
	ErrOverBudget      = NewFailure("over_session_budget")
	ErrTooManySessions = NewFailure("too_many_sessions")
)

// Grant begins a session of the sender's, in place of any other that has the same key.
var Grant = NewOperation("harbor-grant", func(c *Context, s Session) error {
	budgets := s.Budgets
	s.Budgets = nil
	for _, budget := range budgets {
		if c.isOwn(budget.Asset) {
			budget.Asset = c.Currency()
		}
		if *s.left(budget.Asset) > 0 {
			return ErrInvalid.Because("asset %d has two budgets", budget.Asset)
		}
		s.Budgets = append(s.Budgets, budget)
	}
	others := slices.DeleteFunc(liveSessions(c.View.bank(), c.Sender), func(other Session) bool { return other.Key == s.Key })
	switch {
	case s.Until < c.Time:
		return ErrInvalid.Because("the session's end, %v, has passed", s.Until)
	case c.Rules >= chain.GuardedRules && keychainOf(c.bank(), c.Sender).barsSession(c.Rules, s.Key): // Earlier rules paid for no such read.
		return ErrInvalid.Because("%v is one of the account's keys; a session needs a key of its own", s.Key)
	case len(others) == MaxSessions:
		return ErrTooManySessions.Because("an account has at most %d session keys; revoke one", MaxSessions)
	}
	sessions.Set(c.bank(), c.Sender, sessionList{append(others, s)})
	c.emit(chain.Event{Kind: EventGranted, From: s.Key, To: c.Sender})
	return nil
}).SinceRules(chain.ProvenRules)

// A Revocation names a session by its key.
type Revocation struct {
	Key chain.Address `json:"key"`
}

// Revoke ends a session of the sender's.
var Revoke = NewOperation("harbor-revoke", func(c *Context, r Revocation) error {
	live := liveSessions(c.View.bank(), c.Sender)
	switch i := sessionOf(live, r.Key); {
	case i < 0:
		return ErrNotFound.Because("%v is no session key of the sender's", r.Key)
	case len(live) == 1:
		sessions.Delete(c.bank(), c.Sender)
	default:
		sessions.Set(c.bank(), c.Sender, sessionList{slices.Delete(live, i, i+1)})
	}
	c.emit(chain.Event{Kind: EventRevoked, From: r.Key, To: c.Sender})
	return nil
}).SinceRules(chain.ProvenRules)
