package app

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// The kinds of event about an account's keys. In each, To is the account.
const (
	// EventKeysSet follows a new keychain, which ends the account's sessions and proposals.
	EventKeysSet = "keys:set"
	// In these, From is the session key.
	EventGranted = "keys:granted"
	EventRevoked = "keys:revoked"
	// In these, From is the officer, and Subject the proposal's number.
	EventProposed  = "keys:proposed"
	EventApproved  = "keys:approved"
	EventWithdrawn = "keys:withdrawn"
)

var keyEvents = []string{EventKeysSet, EventGranted, EventRevoked, EventProposed, EventApproved, EventWithdrawn}

// A Keychain controls an account on one ledger: any Threshold of its keys may act together. It names each key by its address.
type Keychain struct {
	Threshold uint8           `json:"threshold"`
	Keys      []chain.Address `json:"keys,omitempty" max:"10"`
}

// Check refuses a keychain under which nobody could act.
func (k Keychain) Check() error {
	if k.Threshold == 0 || int(k.Threshold) > len(k.Keys) || len(k.Keys) > chain.MaxKeys {
		return fmt.Errorf("an account has 1 to %d keys, and a threshold from 1 to their number", chain.MaxKeys)
	}
	for i, key := range k.Keys {
		if slices.Contains(k.Keys[:i], key) {
			return fmt.Errorf("the key %v is named twice", key)
		}
		if err := checkIsKey(key); err != nil {
			return err
		}
	}
	return nil
}

func checkIsKey(address chain.Address) error {
	if _, isShared := address.Home(); isShared || address.IsZero() || address == feePool || IsClosed(address) {
		return fmt.Errorf("%q is not the address of a key", address)
	}
	return nil
}

// Fingerprint stands for the keychain in an invitation.
func (k Keychain) Fingerprint() chain.Hash { return sha256.Sum256(codec.Encode(&k)) }

var (
	keychains = NewMap[chain.Address, Keychain]("keys")
	// everRekeyed is set once a key's own account has got a keychain. Until then a plain transaction needs no look.
	everRekeyed = NewCell[bool]("keys-changed")
)

// keychainOf returns a zero keychain for a shared account that has not been opened on this ledger.
func keychainOf(bank State, account chain.Address) Keychain {
	keychain, found := keychains.Get(bank, account)
	if _, isShared := account.Home(); found || isShared {
		return keychain
	}
	return Keychain{1, []chain.Address{account}}
}

// install also ends all that the earlier keys have begun, since one of them may have been stolen.
func install(c *Context, account chain.Address, keychain Keychain) {
	bank := c.bank()
	keychains.Set(bank, account, keychain)
	sessions.Delete(bank, account)
	dropProposals(bank, account, func(Proposal) bool { return true })
	if _, isShared := account.Home(); !isShared {
		everRekeyed.Set(bank, true)
		c.run.hasRekeyed = true
	}
	c.OpenAccount(account)
	c.emit(chain.Event{Kind: EventKeysSet, From: c.Sender, To: account, Subject: fmt.Sprintf("%d of %d", keychain.Threshold, len(keychain.Keys))})
}

// A NewAccount is a shared account's first keychain. Salt tells apart those that one sender creates with the same keys.
type NewAccount struct {
	Keychain Keychain `json:"keychain"`
	Salt     uint32   `json:"salt,omitempty"`
}

// Check refuses an account that nobody could use.
func (n NewAccount) Check() error { return n.Keychain.Check() }

// Address returns the account that a sender creates on the ledger with a currency.
func (n NewAccount) Address(home chain.Asset, creator chain.Address) chain.Address {
	return chain.SharedAddress(home, codec.Append(creator[:], &n))
}

// ErrAccountExists refuses to create or open an account a second time.
var ErrAccountExists = NewFailure("account_exists")

// CreateAccount makes a shared account, whose home is this ledger.
var CreateAccount = NewOperation("harbor-create", func(c *Context, n NewAccount) error {
	account := n.Address(c.Currency(), c.Sender)
	if keychains.Has(c.bank(), account) {
		return ErrAccountExists.Because("the sender has created %v before; use another salt", account)
	}
	install(c, account, n.Keychain)
	return nil
}).SinceRules(chain.ProvenRules)

// SetKeys replaces the sender's keychain on this ledger. A full state does not stop one key from replacing another.
var SetKeys = NewOperation("harbor-keys", func(c *Context, keychain Keychain) error {
	if err := checkNoInvitationOut(c.View.bank(), c.Sender); err != nil {
		return err
	}
	old, isStored := keychains.Get(c.bank(), c.Sender)
	// A sender with a payer needs no account, so those have no bound.
	if !isStored && c.Rules >= chain.GuardedRules && c.HasAccount(c.Sender) {
		old.Keys = []chain.Address{c.Sender}
	}
	if len(keychain.Keys) > len(old.Keys) {
		c.WaiveVital()
	}
	install(c, c.Sender, keychain)
	return nil
}).SinceRules(chain.ProvenRules).Vital()

// An Expectation names a keychain by its fingerprint.
type Expectation struct {
	Fingerprint chain.Hash `json:"fingerprint"`
}

// ErrKeysChanged fails a change that was worked out from other keys than the account has now.
var ErrKeysChanged = NewFailure("keys_changed_meanwhile")

// ExpectKeys fails unless the sender has a keychain. Put it before a SetKeys that was derived from that keychain,
// which would otherwise undo any change that came between.
var ExpectKeys = NewOperation("harbor-expect-keys", func(c *Context, e Expectation) error {
	if keychainOf(c.bank(), c.Sender).Fingerprint() != e.Fingerprint {
		return ErrKeysChanged.Because("the keys of %v are not those that this transaction expects", c.Sender)
	}
	return nil
}).SinceRules(chain.GuardedRules).Vital()

// A KeysReport says who can act for an account on one ledger. Its Threshold is 0 if nobody can.
type KeysReport struct {
	Keychain
	// Invited is the fingerprint of the keychain with which a shared account may be opened here.
	Invited chain.Hash `json:"invited,omitzero"`
	// Expectation is what ExpectKeys takes for this keychain. It is nil if the ledger's rules lack that operation.
	Expectation *Expectation `json:"expectation,omitempty"`
	// Sessions and Proposals leave out those whose time has passed.
	Sessions  []Session  `json:"sessions"`
	Proposals []Proposal `json:"proposals"`
	// Tries are the failed attempts at those proposals.
	Tries []ProposalTry `json:"tries,omitempty"`
}

// AccountKeys is a query that every ledger answers.
var AccountKeys = NewQuery("harbor-account", func(v *View, r BalanceRequest) (KeysReport, error) {
	if r.Account.IsZero() {
		return KeysReport{}, errNoAccount
	}
	bank := v.bank()
	report := KeysReport{Keychain: keychainOf(bank, r.Account), Sessions: liveSessions(bank, r.Account), Proposals: liveProposals(bank, r.Account)}
	report.Sessions = slices.DeleteFunc(report.Sessions, func(s Session) bool { return report.barsSession(v.Rules, s.Key) })
	report.Invited = liveInvitation(bank, r.Account).Fingerprint
	if v.Rules >= chain.GuardedRules {
		report.Expectation = &Expectation{report.Fingerprint()}
		report.Tries = triesAt(bank, r.Account, report.Proposals)
	}
	return report, nil
})

// IsOfKeys reports whether an entry of a state says who controls an account. Only a successor starts with those.
func IsOfKeys(key []byte) bool { return bytes.HasPrefix(key, []byte(BankNamespace+"keys")) }

// LostWithoutKeychain returns the account of such an entry, unless that is a key's own and has no other. The first may have been lost.
func LostWithoutKeychain(key, value []byte) (account chain.Address, isLost bool) {
	if !IsOfKeys(key) || !keychains.holds(key, len(account)) {
		return account, false
	}
	account = chain.Address(key[len(key)-len(account):])
	keychain, _ := codec.Decode[Keychain](value) // One that cannot be read lacks the key too.
	_, isShared := account.Home()
	return account, isShared || !slices.Equal(keychain.Keys, []chain.Address{account})
}

// CheckEntryOfKeys refuses such an entry of a first state, which anyone may have made, unless the bank can read it.
func CheckEntryOfKeys(key, value []byte) (err error) {
	const address = len(chain.Address{})
	switch {
	case keychains.holds(key, address):
		var keychain Keychain
		if keychain, err = codec.Decode[Keychain](value); err == nil {
			err = keychain.Check()
		}
	case everRekeyed.entries.holds(key, 0):
		_, err = codec.Decode[bool](value)
	case invitations.holds(key, address):
		_, err = codec.Decode[invitation](value)
	case invitationsOut.holds(key, address):
		_, err = codec.Decode[invitationList](value)
	case sessions.holds(key, address):
		_, err = codec.Decode[sessionList](value)
	case agendas.holds(key, address):
		_, err = codec.Decode[agenda](value)
	case intents.holds(key, address+8):
		_, err = codec.Decode[Intent](value)
	case tries.holds(key, address+8):
		_, err = codec.Decode[triers](value)
	default:
		err = errNotInheritance
	}
	return err
}

// holds reports whether a key of a state is in one of the bank's collections, whose own keys have so many bytes.
func (s *keySpace) holds(key []byte, keyBytes int) bool {
	rest, within := bytes.CutPrefix(key, []byte(BankNamespace+s.prefix))
	return within && len(rest) == keyBytes
}
