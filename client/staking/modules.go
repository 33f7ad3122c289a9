package staking

import (
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
)

// The operations of a ledger's owner.
var (
	// ProposeUpgrade offers the ledger's next module. Hand over its file with client.Ledger.PutModule once that is saved.
	ProposeUpgrade = provider.ProposeUpgrade
	// SetOwner gives the ledger to another account.
	SetOwner = provider.SetOwner
)

// ErrNotOwner is why those fail for any other sender.
var ErrNotOwner = provider.ErrNotOwner

// ModulesQuery lists the ledgers that have modules, with every version's hash.
var ModulesQuery = provider.ModulesQuery

type (
	// An Upgrade is for ProposeUpgrade.
	Upgrade = provider.Upgrade
	// A NewOwner is for SetOwner.
	NewOwner = provider.NewOwner
	// Code is a ledger's owner, its modules and its open Proposal.
	Code = provider.Code
	// A Proposal is an upgrade that awaits the validators' votes.
	Proposal = provider.Proposal
	// A ModuleLedger is a Ledger with its Code.
	ModuleLedger = provider.ModuleLedger
	// A ModuleList is a page of ModulesQuery.
	ModuleList = provider.ModuleList
)

// ForProposal returns the Motion with which a validator votes for the Proposal of a number.
func ForProposal(ledger chain.LedgerID, number uint64) Motion {
	return votes.ForProposal(ledger, number)
}
