package provider

import (
	"errors"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
)

// An Upgrade offers the validators a ledger's next module.
type Upgrade struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	Module chain.Module   `json:"module"`
}

// Check refuses a module that no file could be.
func (u Upgrade) Check() error { return u.Module.Check() }

// FirstRules is the version of Harbor's rules that has modules.
func (Upgrade) FirstRules() uint32 { return chain.ProvenRules }

// ProposeUpgrade is sent by a ledger's owner. It changes nothing until a quorum has voted for the proposal's number.
var ProposeUpgrade = app.NewOperation("propose-upgrade", func(c *app.Context, u Upgrade) error {
	r, err := ledgers.Get(c, u.Ledger)
	if err == nil {
		err = r.CheckUpgrade(c, u.Module)
	}
	if err == nil && !standsInForOwner(c, r) {
		err = checkOwner(c, r)
	}
	if err == nil {
		r.ProposeUpgrade(c, u.Module)
	}
	return err
})

// A NewOwner is the account that is to own a ledger.
type NewOwner struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	Owner  chain.Address  `json:"owner"`
}

// Check refuses the zero address.
func (n NewOwner) Check() error {
	if n.Owner.IsZero() {
		return errors.New("the new owner is missing")
	}
	return nil
}

// FirstRules is the version of Harbor's rules that has owners.
func (NewOwner) FirstRules() uint32 { return chain.ProvenRules }

// SetOwner is sent by a ledger's owner, and gives the ledger away.
var SetOwner = app.NewOperation("set-owner", func(c *app.Context, n NewOwner) error {
	r, err := ledgers.Get(c, n.Ledger)
	if err == nil {
		err = checkOwner(c, r)
	}
	if err == nil && c.Rules >= chain.GuardedRules {
		err = r.CheckCanBeGiven(c)
	}
	if err == nil {
		r.SetOwner(c, n.Owner)
	}
	return err
})

// ErrNotOwner refuses what only a ledger's owner may do.
var ErrNotOwner = app.NewFailure("not_the_ledgers_owner")

func checkOwner(c *app.Context, r *ledgers.Record) error {
	switch owner := r.Custody(c).Owner; {
	case owner.IsZero():
		return ErrNotOwner.Because("%s has no owner, since it was founded with the network; a validator's operator may propose its upgrades", r.Name)
	case owner != c.Sender:
		return ErrNotOwner.Because("only %v, the owner of %s, may do that", owner, r.Name)
	}
	return nil
}

// standsInForOwner reports whether a ledger has no owner, and the sender operates a validator in the set.
func standsInForOwner(c *app.Context, r *ledgers.Record) bool {
	if !r.Custody(c).Owner.IsZero() {
		return false
	}
	set, err := history.Newest(&c.View)
	return err == nil && slices.ContainsFunc(set.Members(), func(member chain.Validator) bool { return member.Operator == c.Sender })
}

// prepareUpgrade is prepare for a motion that backs a proposal.
func prepareUpgrade(c *app.Context, id chain.LedgerID, proposal uint64) (func(*news), error) {
	r, err := ledgers.Get(c, id)
	if err != nil {
		return nil, err
	}
	custody := r.Custody(c)
	if proposal == custody.Enacted {
		return nil, nil
	}
	if proposal != custody.Proposals {
		return nil, app.ErrNotFound.Because("%s has no open proposal %d", r.Name, proposal)
	}
	if err := r.CheckUpgrade(c, custody.Proposed); err != nil {
		return nil, err
	}
	return func(n *news) { n.notices = append(n.notices, r.Upgrade(c)...) }, nil
}

// checkVersionVote keeps a ledger that runs a module from getting a version that has none.
func checkVersionVote(c *app.Context, r *ledgers.Record, version uint32) error {
	if c.Rules >= chain.ProvenRules && version > r.Terms.Version && r.Module(c) != (chain.Module{}) {
		return app.ErrInvalid.Because("%s runs a module, so its version changes only when its owner proposes another", r.Name)
	}
	return nil
}
