package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// Code is what the provider records of a ledger's application. It is empty before chain.ProvenRules.
type Code struct {
	// Owner may propose upgrades. A ledger that was founded with its network has none.
	Owner chain.Address `json:"owner,omitzero"`
	// Modules has every version that is a module, newest first. A ledger without one runs a native program.
	Modules []chain.Module `json:"modules,omitempty"`
	// Proposal is the upgrade that awaits the validators' votes.
	Proposal *Proposal `json:"proposal,omitempty"`
}

// A Proposal is a module that a ledger's owner would have it run. Validators vote for its Number.
type Proposal struct {
	Number uint64 `json:"number"`
	chain.Module
}

// Module returns the module that the ledger runs, or is to launch with.
func (c *Code) Module() (_ chain.Module, found bool) {
	if len(c.Modules) == 0 {
		return chain.Module{}, false
	}
	return c.Modules[0], true
}

func describeCode(v *app.View, r *ledgers.Record) Code {
	// A node of an earlier release would not put these reads in its proof.
	if v.Rules < chain.ProvenRules {
		return Code{}
	}
	custody := r.Custody(v)
	code := Code{Owner: custody.Owner, Modules: r.Modules(v)}
	if custody.HasProposal() && r.IsSecured() && custody.Proposed.Version > r.Terms.Version {
		code.Proposal = &Proposal{custody.Proposals, custody.Proposed}
	}
	return code
}

// A ModuleLedger is a ledger that has a module, or the proposal of one.
type ModuleLedger struct {
	Ledger
	Code
}

// A ModuleList is a page of such ledgers, in order of id.
type ModuleList struct {
	Ledgers []ModuleLedger `json:"ledgers"`
	// Next asks for the next page, if there is one.
	Next *LedgersRequest `json:"next,omitempty"`
}

// ModulesQuery lists every module that validators keep, or are asked to approve.
var ModulesQuery = app.NewQuery("modules", func(v *app.View, request LedgersRequest) (ModuleList, error) {
	list, deadlines, rows := ModuleList{Ledgers: []ModuleLedger{}}, ledgers.DeadlinesUnder(v, settingsOf(v)), 0
	for id, r := range ledgers.From(v, request.From) {
		if rows >= ledgersPerPage {
			list.Next = &LedgersRequest{From: id}
			break
		}
		code := describeCode(v, &r)
		if rows += 1 + len(code.Modules); len(code.Modules) > 0 || code.Proposal != nil {
			list.Ledgers = append(list.Ledgers, ModuleLedger{describeLedger(v, &r, deadlines), code})
		}
	}
	return list, nil
})
