package app

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"

	"harbor/chain"
	"harbor/codec"
)

// A transaction lives for two minutes, and an account's officers may be hours apart. So each but the last records an approval
// on the ledger, from its key's own account. The last sends the transaction itself, which names the proposal and uses it up.

// The limits of proposals. They are for each officer, so that one cannot crowd out the vote to replace it.
const (
	MaxProposalsOfAKey  = 8
	MaxProposalLifetime = 30 * 24 * 60 * chain.Minute
)

// An Intent is what an account's transaction is to do.
type Intent struct {
	Operations []chain.Operation `json:"operations,omitempty" max:"16"`
	Memo       string            `json:"memo,omitempty" max:"256"`
}

func (i Intent) hash() chain.Hash { return sha256.Sum256(codec.Encode(&i)) }

// A Proposal is an intent that awaits approvals. Its number is never used again.
type Proposal struct {
	Number    uint64          `json:"number"`
	Intent    chain.Hash      `json:"intent"`
	Until     chain.Time      `json:"until"`
	Proposer  chain.Address   `json:"proposer"`
	Approvals []chain.Address `json:"approvals" max:"10"`
}

// A ProposalID names one of an account's proposals.
type ProposalID struct {
	Account chain.Address `json:"account"`
	Number  uint64        `json:"number"`
}

type agenda struct {
	Last uint64
	Open []Proposal `max:"80"`
}

var (
	agendas = NewMap[chain.Address, agenda]("keys-agenda")
	// intents are apart, since they may be large and only people read them.
	intents = NewMap[ProposalID, Intent]("keys-intent")
)

func liveProposals(bank *View, account chain.Address) []Proposal {
	a, _ := agendas.Get(bank, account)
	return append([]Proposal{}, slices.DeleteFunc(a.Open, func(p Proposal) bool { return p.Until < bank.Time })...)
}

// find returns nil unless the proposal is open at a time.
func (a *agenda) find(number uint64, at chain.Time) *Proposal {
	if i := slices.IndexFunc(a.Open, func(p Proposal) bool { return p.Number == number && p.Until >= at }); i >= 0 {
		return &a.Open[i]
	}
	return nil
}

// dropProposals returns what is left.
func dropProposals(bank *Context, account chain.Address, isOver func(Proposal) bool) agenda {
	a, found := agendas.Get(bank, account)
	for _, p := range a.Open {
		if !isOver(p) {
			continue
		}
		intents.Delete(bank, ProposalID{account, p.Number})
		if bank.Rules >= chain.GuardedRules {
			tries.Delete(bank, ProposalID{account, p.Number})
		}
	}
	if a.Open = slices.DeleteFunc(a.Open, isOver); found {
		agendas.Set(bank, account, a)
	}
	return a
}

func (id ProposalID) drop(bank *Context) {
	dropProposals(bank, id.Account, func(p Proposal) bool { return p.Number == id.Number })
}

func (id ProposalID) event(kind string, officer chain.Address) chain.Event {
	return chain.Event{Kind: kind, From: officer, To: id.Account, Subject: strconv.FormatUint(id.Number, 10)}
}

func (id ProposalID) errClosed() error {
	return ErrNoProposal.Because("%v has no open proposal %d; it may have been carried out, withdrawn or outlived", id.Account, id.Number)
}

// The failures of proposals.
var (
	ErrNotOfficer       = NewFailure("not_a_key_of_the_account")
	ErrNoProposal       = NewFailure("no_such_proposal")
	ErrTooManyProposals = NewFailure("too_many_proposals")
)

func (c *Context) checkOfficer(account chain.Address) error {
	if !slices.Contains(keychainOf(c.bank(), account).Keys, c.Sender) {
		return ErrNotOfficer.Because("%v is none of the keys of %v", c.Sender, account)
	}
	return nil
}

// A Proposing puts an intent before an account's other officers.
type Proposing struct {
	Account chain.Address `json:"account"`
	Intent  Intent        `json:"intent"`
	Until   chain.Time    `json:"until"`
}

// Check refuses an intent that no transaction could have.
func (p Proposing) Check() error {
	if len(p.Intent.Operations) == 0 {
		return errors.New("the proposal has no operation")
	}
	return nil
}

// Propose opens a proposal, with the sender's approval.
var Propose = NewOperation("harbor-propose", func(c *Context, p Proposing) error {
	if err := c.checkOfficer(p.Account); err != nil {
		return err
	}
	bank := c.bank()
	a := dropProposals(bank, p.Account, func(old Proposal) bool { return old.Until < c.Time })
	switch own := slices.DeleteFunc(slices.Clone(a.Open), func(open Proposal) bool { return open.Proposer != c.Sender }); {
	case p.Until < c.Time || p.Until > c.Time.Add(MaxProposalLifetime):
		return ErrInvalid.Because("a proposal must end within the next %v", MaxProposalLifetime)
	case len(own) == MaxProposalsOfAKey || len(a.Open) == MaxProposalsOfAKey*chain.MaxKeys:
		return ErrTooManyProposals.Because("a key has at most %d proposals open for an account", MaxProposalsOfAKey)
	}
	a.Last++
	id := ProposalID{p.Account, a.Last}
	a.Open = append(a.Open, Proposal{id.Number, p.Intent.hash(), p.Until, c.Sender, []chain.Address{c.Sender}})
	agendas.Set(bank, p.Account, a)
	intents.Set(bank, id, p.Intent)
	c.emit(id.event(EventProposed, c.Sender))
	return nil
}).SinceRules(chain.ProvenRules)

// ProposesKeys is for programs that run applications. It reports whether a transaction only proposes a change of keys.
func ProposesKeys(tx *chain.Tx) bool {
	if len(tx.Operations) != 1 || tx.Operations[0].Kind != Propose.Kind() {
		return false
	}
	p, err := codec.DecodeShared[Proposing](tx.Operations[0].Body)
	doesMore := func(o chain.Operation) bool { return o.Kind != SetKeys.Kind() && o.Kind != ExpectKeys.Kind() }
	return err == nil && !slices.ContainsFunc(p.Intent.Operations, doesMore)
}

// An Approval gives the sender's consent to a proposal, or takes it back.
type Approval struct {
	Account  chain.Address `json:"account"`
	Number   uint64        `json:"number"`
	Withdraw bool          `json:"withdraw,omitempty"`
}

// Approve records an approval. A proposal ends when its last is withdrawn. It is vital, since the keys bound what it adds.
var Approve = NewOperation("harbor-approve", func(c *Context, approval Approval) error {
	if err := c.checkOfficer(approval.Account); err != nil {
		return err
	}
	bank, id, kind := c.bank(), ProposalID{approval.Account, approval.Number}, EventWithdrawn
	a, _ := agendas.Get(bank, id.Account)
	p := a.find(id.Number, c.Time)
	if p == nil {
		return id.errClosed()
	}
	if p.Approvals = slices.DeleteFunc(p.Approvals, func(key chain.Address) bool { return key == c.Sender }); !approval.Withdraw {
		p.Approvals, kind = append(p.Approvals, c.Sender), EventApproved
	}
	if agendas.Set(bank, id.Account, a); len(p.Approvals) == 0 {
		id.drop(bank)
	}
	c.emit(id.event(kind, c.Sender))
	return nil
}).SinceRules(chain.ProvenRules).Vital()

// ProposedIntent is a query that every ledger answers.
var ProposedIntent = NewQuery("harbor-proposal", func(v *View, id ProposalID) (intent Intent, _ error) {
	if a, _ := agendas.Get(v.bank(), id.Account); a.find(id.Number, v.Time) == nil {
		return intent, id.errClosed()
	}
	intent, _ = intents.Get(v.bank(), id)
	return intent, nil
})
